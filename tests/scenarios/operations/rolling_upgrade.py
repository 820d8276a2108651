"""A rolling upgrade from 0.3.1 under load, its rollback and its finish must fail no sync and lose
nothing.

Clients of both releases write throughout. After each restart, the commands of both releases use
the cluster. Then the earlier release starts on an upgraded disk and on an old one, and a laptop
syncs that was offline from the start.
"""

# /// cases
# default = { duration_s = 70, needs = ["0.3.1"] }
# ///

import json
import os
import shutil
import threading
import time

from support.case import ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.operations import create_repository
from support.releases import select_release, stop_nodes
from support.replicas import RpcError

OLD, NEW = "0.3.1", "current"
THREADS = [f"web/load-{index}" for index in range(4)]


class Writer(threading.Thread):
    """Saves and syncs messages until `is_stopping` is set."""

    def __init__(self, cluster, release, thread):
        super().__init__(daemon=True)
        select_release(release)
        self.replica, self.release, self.thread = cluster.open_replica(thread), release, thread
        self.texts, self.errors, self.is_stopping = [], [], False
        self.start()

    def run(self):
        while not self.is_stopping:
            self.texts.append(f"{self.release} {len(self.texts)}")
            try:
                self.replica.call_method("append_message", role="user", text=self.texts[-1])
                self.replica.call_method("sync")
            except RpcError as error:
                self.errors.append(f"{self.release}: {error}")
            time.sleep(0.02)


def run_release(cluster, release, *arguments, **options):
    select_release(release)
    return cluster.run_command(*arguments, **options)


def restart_node(cluster, node_id, release):
    stop_nodes(cluster, node_id)
    select_release(release)
    cluster.start_nodes(node_id)
    cluster.require_health()


def use_cluster(cluster, step):
    """Each release stores a blob, a token and a redaction, and the other one reads them."""
    for release, other_release in ((OLD, NEW), (NEW, OLD)):
        name = f"{step}-{release}".replace(".", "")
        select_release(release)
        secret, image = f"secret-{os.urandom(8).hex()}", b"\0" + os.urandom(5000)
        checkout = create_repository(name, {"a.txt": f"key {secret}\n"})
        (checkout / "image.bin").write_bytes(image)
        token = cluster.create_token(name, "web=admin")
        for arguments in (
            ["init", "--thread", f"web/{name}"],
            ["add", "image.bin"],
            ["sync"],
            ["redact", "--text", secret],
        ):
            cluster.run_command(*arguments, cwd=checkout, variables=token)
        clone = ROOT / f"{name}-clone"
        run_release(cluster, other_release, "clone", f"web/{name}", clone, variables=token)
        assert (clone / "image.bin").read_bytes() == image, name
        assert secret not in (clone / "a.txt").read_text(), name

        def is_indexed(release=release):
            result = run_release(cluster, release, "search", "laptop", "--json")
            return json.loads(result.stdout)["prompts"]

        assert wait_until(is_indexed, 60, 0.2), f"{name}: the index lacks the laptop's prompt"


def get_versions(cluster):
    select_release(NEW)
    status = cluster.get_status()
    return status["version"], [node["latest_version"] for node in status["nodes"]]


def check_earlier_release_is_refused(cluster, old_disk):
    disk = cluster.directory / "node-3/data"
    stop_nodes(cluster, 3)
    files = sorted(os.listdir(disk))
    select_release(OLD)
    cluster.start_nodes(3)
    assert cluster.nodes.pop(3).wait(30) != 0
    assert "format version 4" in (cluster.directory / "3.log").read_text()
    assert sorted(os.listdir(disk)) == files, "the earlier release has changed the directory"

    shutil.rmtree(disk)
    old_disk.rename(disk)
    cluster.start_nodes(3)
    assert wait_until(lambda: get_versions(cluster) == (4, [4, 4, 3])), get_versions(cluster)
    time.sleep(3)
    assert not cluster.get_status()["nodes"][2]["reachable"]
    restart_node(cluster, 3, NEW)
    assert wait_until(lambda: get_versions(cluster) == (4, [4, 4, 4])), get_versions(cluster)


def compute_results():
    select_release(OLD)
    cluster = Cluster()
    cluster.write_messages("web/offline", ["laptop online"], "laptop")
    with cluster.open_replica("web/offline", "laptop") as laptop:
        laptop.call_method("append_message", role="user", text="laptop offline")
    writers = [Writer(cluster, release, thread) for thread in THREADS for release in (OLD, NEW)]

    for node_id in (1, 2, 3):
        result = run_release(cluster, NEW, "cluster", "upgrade", "--finish", check=False)
        assert result.returncode != 0 and "only version 3" in result.stderr, result.stderr
        restart_node(cluster, node_id, NEW)
        use_cluster(cluster, f"upgrade{node_id}")
    assert get_versions(cluster) == (3, [4, 4, 4])
    run_release(cluster, NEW, "backup", ROOT / "backup")
    for node_id in (3, 1, 2):
        restart_node(cluster, node_id, OLD)
    use_cluster(cluster, "rollback")
    run_release(cluster, OLD, "backup", ROOT / "backup")

    stop_nodes(cluster, 3)
    old_disk = shutil.copytree(cluster.directory / "node-3/data", ROOT / "old-disk")
    select_release(NEW)
    cluster.start_nodes(3)
    cluster.require_health()
    for node_id in (1, 2):
        restart_node(cluster, node_id, NEW)
    for _ in range(2):
        assert cluster.run_command("cluster", "upgrade", "--finish").stdout.endswith("version 4.\n")
    use_cluster(cluster, "finish")
    check_earlier_release_is_refused(cluster, old_disk)

    result = run_release(cluster, OLD, "backup", ROOT / "backup", check=False)
    assert "the cluster has version 4" in result.stderr, result.stderr
    run_release(cluster, NEW, "backup", ROOT / "backup")
    restore = ("cluster", "restore", "--backup", ROOT / "backup", "--node", "127.0.0.1:10")
    result = run_release(cluster, OLD, *restore, "--output-dir", ROOT / "restored", check=False)
    assert "format_version is 4" in result.stderr, result.stderr

    for writer in writers:
        writer.is_stopping = True
        writer.join()
    print("synced messages:", sum(len(writer.texts) for writer in writers))
    # Every later read needs the node that has returned with an old disk.
    cluster.kill_nodes(1)
    select_release(OLD)
    cluster.read_messages("web/offline", "laptop")
    expected = {"web/offline": ["laptop offline", "laptop online"]}
    for writer in writers:
        expected[writer.thread] = sorted(expected.get(writer.thread, []) + writer.texts)
    select_release(NEW)
    incomplete = [
        name for name in expected if sorted(cluster.read_messages(name)) != expected[name]
    ]
    return ([], []), (incomplete, [error for writer in writers for error in writer.errors])


run_comparison(compute_results)
