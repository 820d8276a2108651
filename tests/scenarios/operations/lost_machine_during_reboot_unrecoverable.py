"""With the intact disks of two of three nodes, the documented recovery restores every thread.

Node 3 is down until it is demoted. Meanwhile the machine of node 2 is lost, with its directory.
The operator then replaces node 2. --control loses it after node 3 has returned.
"""

# /// cases
# default = { duration_s = 60 }
# ///

from support.case import run_comparison
from support.lost_machine import THREAD, lose_machine_during_reboot


def compute_results():
    cluster = lose_machine_during_reboot()
    arguments = ("add-node", cluster.addresses[2], "--cluster-dir", cluster.directory)
    result = cluster.run_command("cluster", *arguments, check=False)
    if result.returncode:
        return ["acknowledged"], result.stderr
    cluster.start_nodes(2)
    cluster.require_health()
    return ["acknowledged"], cluster.read_messages(THREAD)


run_comparison(compute_results)
