"""`cdg threads delete` must not report that it has deleted a thread which never existed.

The cluster is new, and is installed as docs/guides/kubernetes.md says. The operator misspells the
name of the thread. In the control, the nodes start from the directories of `cdg cluster init`.
"""

# /// cases
# default = { duration_s = 10 }
# ///

import subprocess

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.cluster_commands import start_process
from support.local_cluster import Cluster


class BootstrappedCluster(Cluster):
    def start_nodes(self, *node_ids):
        for node_id in node_ids:
            options = ["--cluster-dir", self.directory, "--node-dir", ROOT / f"volume-{node_id}"]
            self.nodes[node_id] = start_process(
                ["serve", *options, "--address", self.addresses[node_id]], stderr=subprocess.DEVNULL
            )
        assert wait_until((ROOT / "volume-1/cdg.toml").exists)
        self.run_command("cluster", "bootstrap", "--node-dir", ROOT / "volume-1")


def compute_results():
    cluster = Cluster() if IS_CONTROL else BootstrappedCluster()
    cluster.write_messages("shop/payroll", ["confidential"])
    result = cluster.run_command("threads", "delete", "shop/payrol", "--yes", check=False)
    print(result.stdout, result.stderr, "shop/payroll:", cluster.read_messages("shop/payroll"))
    return "exit status 1", f"exit status {result.returncode}"


run_comparison(compute_results)
