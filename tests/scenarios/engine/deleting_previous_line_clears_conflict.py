"""An overlap stays listed until its mixed line is edited.

Two branches change `RATE = 7` to 8 and to 9, which merges to 89 or 98 with a conflict. The user
then deletes the unrelated line above it, and leaves the mixed line alone. The argument `checkouts`
uses working directories instead of RPC. --control deletes the line below it.
"""

# /// cases
# default = { duration_s = 2 }
# checkouts = { duration_s = 2 }
# ///

import json
import sys

from support.case import IS_CONTROL, ROOT, run_check
from support.engine import create_checkout
from support.local_cluster import Cluster

TEXT = "import os\nDEBUG = True\nRATE = 7\nVERBOSE = True\nprint(RATE)\n"
DELETED_LINE = "VERBOSE = True\n" if IS_CONTROL else "DEBUG = True\n"


def edit_over_rpc(cluster):
    call = cluster.open_replica("project/thread").call_method
    call("create_file", path="a.py", text=TEXT)
    call("create_branch", branch="fork", switch=False)
    for branch, digit in (("main", "8"), ("fork", "9")):
        call("edit_file", branch=branch, path="a.py", splices=[[TEXT.index("7"), 1, digit]])
    assert call("merge_branch", branch="fork")["conflicts"]
    offset = call("read_file", path="a.py")["text"].index(DELETED_LINE)
    call("edit_file", path="a.py", splices=[[offset, len(DELETED_LINE), ""]])
    return call("list_conflicts")["conflicts"], call("read_file", path="a.py")["text"]


def edit_in_checkout(cluster):
    main, fork = create_checkout(cluster, {"a.py": TEXT}), ROOT / "fork"
    cluster.run_command("fork", fork, cwd=main)
    for directory, digit in ((main, "8"), (fork, "9")):
        (directory / "a.py").write_text(TEXT.replace("7", digit))
    assert cluster.run_command("merge", "fork", cwd=main, check=False).returncode == 1
    path = main / "a.py"
    path.write_text(path.read_text().replace(DELETED_LINE, ""))
    result = cluster.run_command("conflicts", "--json", cwd=main, check=False)
    return json.loads(result.stdout)["conflicts"], path.read_text()


def check_promise():
    edit_file = edit_in_checkout if "checkouts" in sys.argv else edit_over_rpc
    conflicts, text = edit_file(Cluster(node_count=1, shard_count=1))
    return len(conflicts) == 1, "1 conflict", f"{len(conflicts)} in {text!r}"


run_check(check_promise)
