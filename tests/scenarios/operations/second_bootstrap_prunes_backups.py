"""A backup directory must refuse the empty cluster that a second `cdg cluster bootstrap` creates.

Every volume is lost, the bootstrap runs again with the same secret, and the nightly backup goes on.
In the control the second cluster has a secret of its own.
"""

# /// cases
# default = { duration_s = 12 }
# ///

import shutil

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.cluster_commands import start_process
from support.local_cluster import Cluster

BACKUP = ROOT / "backup"


class VolumeCluster(Cluster):
    """Its nodes start on empty volumes, as in Kubernetes."""

    def start_nodes(self, *node_ids):
        for node_id in node_ids:
            volume = self.directory / f"node-{node_id}"
            assert wait_until(lambda path=volume: shutil.rmtree(path, True) or not path.exists())
            self.nodes[node_id] = start_process(
                [
                    "serve",
                    "--cluster-dir",
                    self.directory,
                    "--node-dir",
                    volume,
                    "--address",
                    self.addresses[node_id],
                ],
                stderr=(self.directory / f"{node_id}.log").open("a"),
            )
        assert wait_until((self.directory / "node-1/cdg.toml").exists)
        result = self.run_command(
            "cluster", "bootstrap", "--node-dir", self.directory / "node-1", check=False
        )
        self.is_bootstrapped = result.returncode == 0


def compute_results():
    first = second = VolumeCluster(shard_count=2)
    first.write_messages("web/task", ["acknowledged"])
    first.run_command("backup", BACKUP, "--keep", 7)
    first.kill_nodes()
    if IS_CONTROL:
        second = VolumeCluster("second", shard_count=2)
    else:
        second.start_nodes(1, 2, 3)
    if second.is_bootstrapped:
        second.require_health()
        for _ in range(7):
            result = second.run_command("backup", BACKUP, check=False)
        print(result.stdout, result.stderr)
    second.kill_nodes()
    options = ["--backup", BACKUP, "--previous-dir", first.directory]
    oldest = min(int(path.stem) for path in BACKUP.glob("generations/*.json"))
    restored = Cluster("restored", node_count=1, restore_options=[*options, "--generation", oldest])
    return ["acknowledged"], restored.read_messages("web/task")


run_comparison(compute_results)
