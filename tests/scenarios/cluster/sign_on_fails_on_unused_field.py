"""A string in the token response's `expires_in` must not prevent a sign-on, which ignores it.

--control sends a number.
"""

# /// cases
# default = { duration_s = 5, needs = ["openssl"] }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import start_cluster
from support.identity_provider import IdentityProvider


def compute_results():
    cluster, provider = start_cluster(), IdentityProvider()
    provider.token_fields = {"expires_in": 3600 if IS_CONTROL else "3600"}
    provider.enable_sign_on(cluster, "--role", "developers:shop=write")
    return None, provider.sign_on().refusal


run_comparison(compute_results)
