"""An empty comment inside an insertion of both branches keeps its offset.

--control uses length 1.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import (
    SOURCE_TEXT,
)


def compute_results():
    from support.replicas import Replica

    call = Replica(ROOT / "store", "project/thread", {}).call_method
    call("create_file", path="a.py", text=SOURCE_TEXT)
    call("create_branch", branch="fork", switch=False)
    offset = SOURCE_TEXT.index("value_9")
    for branch in ("main", "fork"):
        call("edit_file", branch=branch, path="a.py", splices=[[offset, 0, "added()\n"]])
        call(
            "add_comment",
            branch=branch,
            path="a.py",
            offset=offset + 2,
            length=int(IS_CONTROL),
            text="x",
        )
    call("merge_branch", branch="fork")
    return [2, 2], [comment["offset"] - offset for comment in call("list_comments")["comments"]]


run_comparison(compute_results)
