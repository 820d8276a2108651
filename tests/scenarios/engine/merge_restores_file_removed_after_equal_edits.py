"""A merge removes a file that the fork has removed after both sides made an equal edit.

`main` and a fork add an equal line, and `main` merges the fork. The fork removes the file, and
`main`, which is unchanged since, merges it again. With --control, only the fork adds the line.
`renamed_over`: the fork also renames another file to that path.
"""

# /// cases
# removed = { duration_s = 6, failure = 'got .*edit_remove' }
# renamed_over = { duration_s = 6, failure = 'got .*a.py~' }
# ///

import sys

from support.case import IS_CONTROL
from support.merges import run_merge_scenario

IS_RENAMED = sys.argv[1] == "renamed_over"


def write_history(editor):
    for branch in ["fork"] if IS_CONTROL else ["fork", "main"]:
        editor.insert_after(branch, "import os\n", "import sys\n")
    if IS_RENAMED:
        editor.call_method("create_file", branch="fork", path="b.py", text="start()\n")
    assert editor.merge_branch() == []
    editor.call_method("remove_file", branch="fork", path="a.py")
    if IS_RENAMED:
        editor.call_method("rename_file", branch="fork", path="b.py", to="a.py")
    editor.merge_branch()


def read_outcome(replica):
    paths = [
        "".join(path.partition("~")[:2]) for path in replica.call_method("list_files")["paths"]
    ]
    conflicts = replica.call_method("list_conflicts")["conflicts"]
    return paths, sorted(conflict["kind"] for conflict in conflicts)


run_merge_scenario(write_history, read_outcome, (["a.py"] if IS_RENAMED else [], []))
