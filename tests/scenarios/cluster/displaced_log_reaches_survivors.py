"""All that excluded nodes have acknowledged reaches the history of the forced recovery.

The faults are those of `excluded_nodes_accept_lost_writes`, and no store syncs afterwards. Both
histories get messages, files, redactions and deletions, and the displaced one also revokes a token
and creates one. --control forces no recovery.

reboot: the excluded nodes restart before the recovered node returns, so they do not know that their
last entries are committed.
crash: each node that has saved a shard is killed at once, and starts again.
"""

# /// cases
# default = { duration_s = 40 }
# reboot = { duration_s = 40 }
# crash = { duration_s = 40 }
# ///

import random
import shutil
import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import Directory, create_repository
from support.local_cluster import Cluster
from support.replicas import RpcError

SECRETS = {"forced": "Qm7xT2pLw9Rk4ZsB", "displaced": "Hv3nY8cJd5Fg6KaE"}
LARGE_FILE = b"\xff" + random.Random(1).randbytes(300_000)


def stop_machines(cluster, *node_ids):
    cluster.kill_nodes(*node_ids)
    for node_id in node_ids:
        cluster.remove_restart_marker(node_id)


def write_history(cluster, name):
    for thread in ("web/shared", "web/deleted-forced", "web/deleted-displaced"):
        cluster.write_messages(thread, [name])
    cluster.run_command("threads", "delete", f"web/deleted-{name}", "--yes")
    cluster.read_messages("web/secrets", name)
    cluster.run_command("redact", "--store", ROOT / name, "--text", SECRETS[name])


def compute_results():
    cluster = Cluster(shard_count=3)
    cluster.add_witness()
    alice, bob = (cluster.create_token(user, "*=write") for user in ("alice", "bob"))
    for thread in ("web/shared", "web/deleted-forced", "web/deleted-displaced"):
        cluster.write_messages(thread, ["first"])
    cluster.write_messages("web/secrets", list(SECRETS.values()))
    time.sleep(1)  # The third voter has the messages too.
    data_directory = cluster.directory / "node-3/data"
    if not IS_CONTROL:
        stop_machines(cluster, 1, 3, 4)
        shutil.copytree(data_directory, ROOT / "old-disk")
        cluster.start_nodes(3)
        time.sleep(3)  # Nodes 1 and 4 count as silent.
        cluster.run_command("cluster", "force-recover", "--accept-data-loss")
    write_history(cluster, "forced")
    if not IS_CONTROL:
        stop_machines(cluster, 2, 3)
        shutil.rmtree(data_directory)
        shutil.copytree(ROOT / "old-disk", data_directory)
        cluster.start_nodes(1, 3, 4)
        write_history(cluster, "displaced")
    else:
        cluster.write_messages("web/shared", ["displaced"])
        cluster.run_command("threads", "delete", "web/deleted-displaced", "--yes")
        cluster.run_command("redact", "--store", ROOT / "forced", "--text", SECRETS["displaced"])
    cluster.run_command("token", "revoke", "--user", "bob")
    carol = cluster.create_token("carol", "*=read")
    files = {f"file-{index}.txt": f"text {index}\n" for index in range(40)}
    repository = create_repository("alice", files)
    repository.variables = cluster.variables | alice
    repository.run_shell("cdg init --thread shop/files; cdg sync")
    repository.write_file("large.bin", LARGE_FILE)
    repository.run_shell("cdg sync")
    with cluster.open_replica("web/new", variables=alice) as replica:
        replica.call_method("append_message", role="user", text="last")
        replica.call_method("sync")

    if "reboot" in sys.argv and not IS_CONTROL:
        stop_machines(cluster, 1, 3, 4)
    cluster.start_nodes(*(node for node in (2, 1, 3, 4) if node not in cluster.nodes))
    if "crash" in sys.argv and not IS_CONTROL:
        for node in (3, 1):
            log = cluster.directory / f"{node}.log"
            assert wait_until(lambda log=log: "saved a shard" in log.read_text(), 60, 0.001)
            cluster.kill_nodes(node)
            cluster.start_nodes(node)
    cluster.require_health()
    time.sleep(1)  # Each node has read the revocation.

    def is_refused(thread, variables=None):
        return isinstance(cluster.read_messages(thread, variables=variables), RpcError)

    cluster.run_command("clone", "shop/files", ROOT / "clone")
    secret_texts = str(cluster.read_messages("web/secrets"))
    cluster.write_messages("web/copies", list(SECRETS.values()))

    def are_copies_redacted():
        texts = cluster.read_messages("web/copies")
        return isinstance(texts, list) and set(texts).isdisjoint(SECRETS.values())

    expected = {
        "shared": {"first", "forced", "displaced"},
        "new": ["last"],
        "wrong files": [],
        "has the large file": True,
        "served secrets": [],
        "redacts later copies": True,
        "are deleted": [True, True],
        "refuses bob and carol": [True, not IS_CONTROL],
        "copies": [],
    }
    return expected, {
        "shared": set(cluster.read_messages("web/shared")),
        "new": cluster.read_messages("web/new"),
        "wrong files": [n for n, text in files.items() if Directory("clone").read_file(n) != text],
        "has the large file": (ROOT / "clone/large.bin").read_bytes() == LARGE_FILE,
        "served secrets": [name for name, secret in SECRETS.items() if secret in secret_texts],
        "redacts later copies": bool(wait_until(are_copies_redacted, 30, 0.5)),
        "are deleted": [is_refused(f"web/deleted-{name}") for name in SECRETS],
        "refuses bob and carol": [is_refused("web/new", token) for token in (bob, carol)],
        "copies": list(cluster.directory.glob("node-*/data/displaced-1/*")),
    }


run_comparison(compute_results)
