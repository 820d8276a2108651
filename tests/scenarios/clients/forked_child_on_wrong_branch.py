"""A forked child that uses an inherited Python `Replica` is on its parent's branch.

The trigger is that the parent switched with the public `call_method`. --control uses
`Replica.create_branch`.
"""

import os

from support.case import IS_CONTROL, run_check
from support.stores import open_replica


def check_promise():
    with open_replica("store") as replica:
        replica.create_file("a.txt", "base")
        if IS_CONTROL:
            replica.create_branch("experiment")
        else:
            replica.call_method("create_branch", branch="experiment")
        assert replica.get_status()["branch"] == "experiment"
        if (child_id := os.fork()) == 0:
            try:
                replica.edit_file("a.txt", [(0, 4, "experimental")])
            finally:
                os._exit(0)
        os.waitpid(child_id, 0)
        texts = {
            branch: replica.read_file("a.txt", branch=branch)["text"]
            for branch in ("main", "experiment")
        }
    expected = {"main": "base", "experiment": "experimental"}
    return texts == expected, expected, texts


run_check(check_promise)
