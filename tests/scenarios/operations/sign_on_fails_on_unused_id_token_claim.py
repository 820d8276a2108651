"""The type of an ID token's claim that cdg does not use must not decide a sign-on.

The ID token has `updated_at` as a string of digits. The control has it as a number.
"""

# /// cases
# default = { duration_s = 3, needs = ["openssl"], failure = 'got .503.*updated_at' }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import start_cluster
from support.identity_provider import IdentityProvider


def check_sign_on():
    cluster, provider = start_cluster(), IdentityProvider()
    provider.enable_sign_on(cluster, "--role", "developers:shop=write")
    provider.claims["email_verified"] = True
    provider.claims["updated_at"] = 1_700_000_000 if IS_CONTROL else "1700000000"
    result = provider.sign_on()
    return result.status == 200, "status 200", (result.status, result.refusal)


run_check(check_sign_on)
