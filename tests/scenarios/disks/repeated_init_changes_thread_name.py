"""An interrupted `cdg init --thread NAME` is atomic; only another commit gives a second thread.

The command is killed at each of its fsyncs in turn, and then repeated and synced. --control does
not kill it.
"""

# /// cases
# default = { duration_s = 1, needs = ["strace"] }
# ///

import itertools
import json

from support.case import IS_CONTROL, run_check
from support.directories import create_repository, start_cluster
from support.disks import format_kill_prefix


def check_promise():
    start_cluster()
    for fsync_number in itertools.count(1):
        checkout, thread = create_repository(f"checkout-{fsync_number}"), f"shop/task{fsync_number}"
        result = checkout.run_shell(
            f"{'' if IS_CONTROL else format_kill_prefix(fsync_number)} cdg init --thread {thread}",
            check=False,
        )
        print(checkout.run_shell(f"cdg init --thread {thread}; cdg sync").stdout)
        names = [
            entry["name"]
            for entry in json.loads(checkout.run_shell("cdg threads --json").stdout)["threads"]
        ]
        if thread not in names or result.returncode == 0:
            return (
                thread in names,
                f"{thread} on the cluster",
                [name for name in names if name.startswith(thread)],
            )
        assert fsync_number < 200, "cdg init never succeeds"


run_check(check_promise)
