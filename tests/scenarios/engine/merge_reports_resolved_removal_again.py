"""A resolved conflict between a rename and a removal stays resolved in later merges.

`main` renames a file that a fork removes. `main` merges the fork and resolves the conflict. The
fork, which has not changed a file since, then merges `main`. With --control, `main` edits the file
instead of renaming it.
`shared_branch`: both have also merged a third branch, which has no edit.
"""

# /// cases
# default = { duration_s = 1, failure = 'got ..reported.: \[.edit_remove.\]' }
# shared_branch = { duration_s = 1, failure = 'got ..reported.: \[.edit_remove.\]' }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD
from support.merges import BASE_TEXT, BranchEditor
from support.replicas import Replica


def compute_results():
    with Replica(ROOT / "store", THREAD, {}) as replica:
        editor, path = BranchEditor(replica), "a.py" if IS_CONTROL else "b.py"
        replica.call_method("create_file", path="a.py", text=BASE_TEXT)
        for branch in ("fork", "idle"):
            replica.call_method("create_branch", branch=branch, switch=False)
        if IS_CONTROL:
            editor.replace_text("main", "1", "2")
        else:
            replica.call_method("rename_file", path="a.py", to=path)
        replica.call_method("remove_file", branch="fork", path="a.py")
        if "shared_branch" in sys.argv:
            editor.merge_branch("idle", "main")
        assert editor.merge_branch("fork", "main") == ["edit_remove"]
        replica.call_method("resolve_conflicts", path=path)
        assert replica.call_method("list_conflicts")["conflicts"] == []
        if "shared_branch" in sys.argv:
            editor.merge_branch("idle", "fork")
        reported_kinds = editor.merge_branch("main", "fork")
        conflicts = replica.call_method("list_conflicts", branch="fork")["conflicts"]
        paths = replica.call_method("list_files", branch="fork")["paths"]
    listed_kinds = [conflict["kind"] for conflict in conflicts]
    return (
        {"reported": [], "listed": [], "paths": [path]},
        {"reported": reported_kinds, "listed": listed_kinds, "paths": paths},
    )


run_comparison(compute_results)
