"""A comment in a removed file has length 0 and `deleted_text`, under the file's last path.

`main` and a fork each create a different utils.py. The user resolves the collision by renaming the
fork's file to parser.py, comments on one of its lines, and later removes parser.py. utils.py
happens to have an equal line. --control: the fork's file starts at another path.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.replicas import Replica

MAIN_TEXT = "def find_user(name):\n    query(name)\n    return None\n"
FORK_TEXT = "def parse_header(line):\n    return None\n"


def compute_results():
    call = Replica(ROOT / "store", "project/thread", {}).call_method
    call("create_branch", branch="fork", switch=False)
    call("create_file", path="utils.py", text=MAIN_TEXT)
    first_path = "draft.py" if IS_CONTROL else "utils.py"
    call("create_file", branch="fork", path=first_path, text=FORK_TEXT)
    call("merge_branch", branch="fork")
    path = next(path for path, text in call("read_files")["files"].items() if text == FORK_TEXT)
    call("rename_file", path=path, to="parser.py")
    call("add_comment", path="parser.py", offset=FORK_TEXT.index("return"), length=11, text="Raise")
    call("remove_file", path="parser.py")
    [comment] = call("list_comments")["comments"]
    actual = comment["path"], comment["length"], comment.get("deleted_text")
    return ("parser.py", 0, "return None"), actual


run_comparison(compute_results)
