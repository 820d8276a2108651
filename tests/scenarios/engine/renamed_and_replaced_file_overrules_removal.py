"""A merge lists a conflict if it keeps the text of a file that one side has removed.

`main` removes a file. A fork renames it, and adds a line by `remove_file` and `create_file` at the
new path. --control omits the rename.
"""

# /// cases
# default = { duration_s = 1, failure = 'got \(\[\], \[.b.py.\]\)' }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD
from support.merges import BASE_TEXT, BranchEditor
from support.replicas import Replica


def compute_results():
    with Replica(ROOT / "store", THREAD, {}) as replica:
        path = "a.py" if IS_CONTROL else "b.py"
        replica.call_method("create_file", path="a.py", text=BASE_TEXT)
        replica.call_method("create_branch", branch="fork")
        replica.call_method("remove_file", branch="main", path="a.py")
        if not IS_CONTROL:
            replica.call_method("rename_file", path="a.py", to=path)
        replica.call_method("remove_file", path=path)
        replica.call_method("create_file", path=path, text=BASE_TEXT + "cleanup()\n")
        kinds = BranchEditor(replica).merge_branch("fork", "main")
        paths = replica.call_method("list_files", branch="main")["paths"]
    return (["edit_remove"], [path]), (kinds, paths)


run_comparison(compute_results)
