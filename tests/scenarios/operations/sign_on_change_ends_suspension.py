"""Sign-on stays suspended after a restore until `cdg token enable --all`.

After the backup, a secret is redacted and the sign-on settings change, so the restore suspends. The
operator starts step 5 of docs/guides/backup.md, and repeats the change of sign-on. Before the
redaction is repeated, a user signs on. The control omits the repeated change.
"""

# /// cases
# default = { duration_s = 12, needs = ["openssl"] }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.identity_provider import IdentityProvider
from support.local_cluster import Cluster
from support.replicas import RpcError

SECRET = "Qm7xT2pLw9Rk4ZsB"


def compute_results():
    cluster, provider = Cluster(node_count=1, shard_count=2), IdentityProvider()
    cluster.write_messages("shop/task", [SECRET], "laptop")
    provider.enable_sign_on(cluster, "--role", "developers:shop=write")
    cluster.run_command("backup", ROOT / "backup")
    cluster.run_command("redact", "--store", ROOT / "laptop", "--text", SECRET)
    provider.enable_sign_on(cluster, "--role", "developers:shop=read")
    cluster = provider.cluster = cluster.restore_backup("restored", ROOT / "backup")
    assert cluster.read_messages("shop/task") == [SECRET]
    assert not provider.sign_on().token, "the restore has not suspended sign-on"
    if not IS_CONTROL:
        print(provider.enable_sign_on(cluster, "--role", "developers:shop=read"))

    token = provider.sign_on().token
    messages = token and cluster.read_messages("shop/task", variables={"CDG_TOKEN": token})
    return "no access", "no access" if not token or isinstance(messages, RpcError) else messages


run_comparison(compute_results)
