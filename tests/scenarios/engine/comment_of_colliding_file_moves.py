"""A comment of a removed file does not move to an equal line of a file that once had its path.

`removed`: the user resolves the collision by removing the fork's file. `renamed`: the fork renames
it before the merge. --control: the fork's file starts at another path.
"""

# /// cases
# removed = { duration_s = 1 }
# renamed = { duration_s = 1 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.replicas import Replica


def compute_results():
    text = "def parse_header(line):\n    return None\n"
    call = Replica(ROOT / "store", "project/thread", {}).call_method
    call("create_branch", branch="fork", switch=False)
    call(
        "create_file",
        path="utils.py",
        text="def find_user(name):\n    query(name)\n    return None\n",
    )
    path = "draft.py" if IS_CONTROL else "utils.py"
    call("create_file", branch="fork", path=path, text=text)
    if "renamed" in sys.argv:
        call("rename_file", branch="fork", path=path, to="parser.py")
    call("merge_branch", branch="fork")
    path = next(path for path, other in call("read_files")["files"].items() if other == text)
    call("add_comment", path=path, offset=text.index("return"), length=11, text="Raise")
    call("remove_file", path=path)
    [comment] = call("list_comments")["comments"]
    return (0, "return None"), (comment["length"], comment.get("deleted_text"))


run_comparison(compute_results)
