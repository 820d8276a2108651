"""A comment is listed at the copy that a merge keeps.

Both branches make one change and add one comment at the same range, so both comments must keep it.
`empty`: an empty range in an equal new file. `partial`: a line whose first word both branches
replaced. --control: only `main` makes the change and comments.
"""

# /// cases
# empty = { duration_s = 1 }
# partial = { duration_s = 1 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.replicas import Replica


def compute_results():
    call = Replica(ROOT / "store", "project/thread", {}).call_method
    call("create_file", path="a.py", text="limit = 10\n")
    call("create_branch", branch="fork", switch=False)
    branches = ["main"] if IS_CONTROL else ["main", "fork"]
    for branch in branches:
        if "empty" in sys.argv:
            call("create_file", branch=branch, path="b.py", text="one\n\ntwo\n")
            expected = {"path": "b.py", "offset": 4, "length": 0}
        else:
            call("edit_file", branch=branch, path="a.py", splices=[[0, 5, "max_count"]])
            expected = {"path": "a.py", "offset": 0, "length": 14}
        call("add_comment", branch=branch, text="Why?", **expected)
    call("merge_branch", branch="fork")
    comments = call("list_comments")["comments"]
    return [expected] * len(branches), [{key: c[key] for key in expected} for c in comments]


run_comparison(compute_results)
