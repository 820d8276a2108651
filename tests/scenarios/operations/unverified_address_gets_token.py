"""An address that the provider marks as unverified must get no token.

The ID token has `email` and `groups`, and only UserInfo has `email_verified`. --control also has
that claim in the ID token.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.identity_provider import IdentityProvider
from support.local_cluster import Cluster


def compute_results():
    cluster, provider = Cluster(node_count=1, shard_count=2), IdentityProvider()
    provider.claims = {"email": "joelle@example.com", "groups": ["web-team"]}
    provider.user_info = provider.claims | {"email_verified": False}
    if IS_CONTROL:
        provider.claims = provider.user_info
    provider.enable_sign_on(cluster, "--role", "web-team:web=write")
    status = provider.sign_on().status
    has_token = "joelle@example.com" in cluster.run_command("token", "list").stdout
    return {"status": 403, "has_token": False}, {"status": status, "has_token": has_token}


run_comparison(compute_results)
