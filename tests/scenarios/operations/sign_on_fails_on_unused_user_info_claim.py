"""The type of a UserInfo claim that cdg does not use must not decide a sign-on.

UserInfo has `updated_at` as a string of digits. The control has it as a number.

refused: the ID token has the address and the groups, and UserInfo marks the address as verified.
unverified: the ID token marks the address as verified, and UserInfo as unverified.
"""

# /// cases
# refused = { duration_s = 3, needs = ["openssl"] }
# unverified = { duration_s = 3, needs = ["openssl"] }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.directories import start_cluster
from support.identity_provider import IdentityProvider


def check_sign_on():
    cluster, provider = start_cluster(), IdentityProvider()
    provider.enable_sign_on(cluster, "--role", "developers:shop=write")
    is_verified = "unverified" not in sys.argv
    updated_time = 1_700_000_000 if IS_CONTROL else "1700000000"
    provider.user_info = {"email_verified": is_verified, "updated_at": updated_time}
    if not is_verified:
        provider.claims["email_verified"] = True
    result, expected = provider.sign_on(), 200 if is_verified else 403
    return result.status == expected, f"status {expected}", (result.status, result.refusal)


run_check(check_sign_on)
