"""A restore must not undo a `cdg sign-on disable` or a removal of a role that followed its backup.

All old disks are in --previous-dir, so the restore suspends nothing. A user then signs on.
In the control the backup follows the change.
"""

# /// cases
# disabled = { duration_s = 12 }
# role_removed = { duration_s = 12 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.identity_provider import IdentityProvider
from support.local_cluster import Cluster
from support.replicas import RpcError


def compute_results():
    cluster, provider = Cluster(node_count=1, shard_count=2), IdentityProvider()
    cluster.write_messages("shop/task", ["Raise the rate"])
    provider.enable_sign_on(cluster, "--role", "developers:shop=write")
    assert provider.sign_on().token, "the first sign-on failed"
    cluster.run_command("backup", ROOT / "backup")
    if "role_removed" in sys.argv:
        provider.enable_sign_on(cluster, "--role", "security:shop=write")
        cluster.run_command("token", "revoke", "--user", provider.claims["email"])
    else:
        cluster.run_command("sign-on", "disable")
    if IS_CONTROL:
        cluster.run_command("backup", ROOT / "backup")
    cluster = provider.cluster = cluster.restore_backup("restored", ROOT / "backup")
    cluster.read_messages("shop/task")  # The node has loaded its tokens and settings.

    token = provider.sign_on().token
    messages = token and cluster.read_messages("shop/task", variables={"CDG_TOKEN": token})
    return "no access", "no access" if not token or isinstance(messages, RpcError) else messages


run_comparison(compute_results)
