"""A user whose address both the ID token and UserInfo mark as verified must get a token.

UserInfo has `email_verified` as `"True"`. The control has it as `"true"`.
"""

# /// cases
# default = { duration_s = 3, needs = ["openssl"] }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import start_cluster
from support.identity_provider import IdentityProvider


def check_sign_on():
    cluster, provider = start_cluster(), IdentityProvider()
    provider.enable_sign_on(cluster, "--role", "developers:shop=write")
    provider.claims["email_verified"] = True
    provider.user_info = {"email_verified": "true" if IS_CONTROL else "True"}
    result = provider.sign_on()
    return result.status == 200, "status 200", (result.status, result.refusal)


run_check(check_sign_on)
