"""A restore must name only the tokens that were revoked after its backup.

Sign-on is enabled, and `cdg token revoke --user` revokes Bob's only token. The control revokes it
by ID.
"""

# /// cases
# default = { duration_s = 10, needs = ["openssl"], failure = 'got 2' }
# ///

import re

from support.case import IS_CONTROL, ROOT, run_comparison
from support.identity_provider import IdentityProvider
from support.local_cluster import Cluster


def compute_results():
    cluster, provider = Cluster(node_count=1, shard_count=2), IdentityProvider()
    provider.enable_sign_on(cluster, "--role", "developers:shop=write")
    cluster.create_token("bob", "shop=write")
    cluster.run_command("backup", ROOT / "backup")
    [token_id] = re.findall(r"^(\w+) +bob", cluster.run_command("token", "list").stdout, re.M)
    cluster.run_command("token", "revoke", *([token_id] if IS_CONTROL else ["--user", "bob"]))
    cluster.kill_nodes()
    output = cluster.run_command(
        *("cluster", "restore", "--backup", ROOT / "backup", "--previous-dir", cluster.directory),
        *("--output-dir", ROOT / "restored", f"--node={cluster.addresses[1]}"),
    ).stdout
    print(output)
    reported_ids = re.findall(r"Token (\w+) was revoked", output)
    assert token_id in reported_ids
    return 1, len(reported_ids)


run_comparison(compute_results)
