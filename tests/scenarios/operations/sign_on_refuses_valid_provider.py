"""`cdg sign-on enable` accepts a provider, so a user whom it admits must get a token.

`audience`: The ID token names the client and its project in `aud`, and the client in `azp`.
`user_info`: Only the group `*` has a role, the ID token has no groups, and UserInfo refuses the
access token.
--control omits that property.
"""

# /// cases
# audience = { duration_s = 2 }
# user_info = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.identity_provider import IdentityProvider
from support.local_cluster import Cluster


def check_case():
    cluster, provider, role = (
        Cluster(node_count=1, shard_count=2),
        IdentityProvider(),
        "developers:web=write",
    )
    provider.claims["email_verified"] = True
    if sys.argv[1] == "audience":
        provider.claims |= {"aud": ["cdg"] if IS_CONTROL else ["cdg", "project"], "azp": "cdg"}
    else:
        del provider.claims["groups"]
        provider.user_info_status, role = 200 if IS_CONTROL else 401, "*:web=read"
    provider.enable_sign_on(cluster, "--role", role)
    status, _, text = provider.sign_on()
    return status == 200, "a token", "a token" if status == 200 else f"status {status}: {text}"


run_check(check_case)
