"""`force-recover` must succeed if two of three nodes run with intact disks.

Node 3 is down until it is demoted. Meanwhile the machine of node 2 is lost. --control loses it
after node 3 has returned.
"""

# /// cases
# default = { duration_s = 25 }
# ///

from support.case import run_comparison
from support.lost_machine import THREAD, lose_machine_during_reboot


def compute_results():
    cluster = lose_machine_during_reboot()
    result = cluster.run_command("cluster", "force-recover", "--accept-data-loss", check=False)
    if result.returncode:
        return ["acknowledged"], result.stderr
    return ["acknowledged"], cluster.read_messages(THREAD)


run_comparison(compute_results)
