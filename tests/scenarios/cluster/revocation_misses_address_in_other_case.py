"""`cdg token revoke --user` must end or name every sign-on of an address, in any letter case.

The provider has changed the spelling of one account's address. --control keeps the spelling.
"""

# /// cases
# default.duration_s = 9
# default.needs = ["openssl"]
# ///

from support.case import IS_CONTROL, run_check
from support.directories import start_cluster
from support.identity_provider import IdentityProvider

ADDRESS = "dana.reed@example.com"


def check_behavior():
    cluster, provider = start_cluster(), IdentityProvider()
    provider.enable_sign_on(cluster, "--role", "developers:shop=write")
    tokens, earlier_address = [], ADDRESS if IS_CONTROL else "Dana.Reed@example.com"
    for address in [earlier_address, ADDRESS]:
        provider.claims["email"] = address
        _, token, refusal = provider.sign_on()
        assert token, refusal
        tokens.append(token)
    result = cluster.run_command("token", "revoke", "--user", ADDRESS, check=False)
    statuses = [
        cluster.run_command("threads", variables={"CDG_TOKEN": token}, check=False).returncode
        for token in tokens
    ]
    is_reported = earlier_address != ADDRESS and earlier_address in result.stderr
    return (
        0 not in statuses or is_reported,
        "no valid token, or a warning that names the other spelling",
        f"status {result.returncode}, and {statuses.count(0)} of 2 tokens still valid",
    )


run_check(check_behavior)
