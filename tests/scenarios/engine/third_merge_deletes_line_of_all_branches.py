"""A merge keeps a line that every branch has and that nobody deleted.

Two branches make the same two insertions. The trigger is that `main` merges one of them between
the two insertions; --control merges it after both. Only `edit_file` and `merge_branch` are used.
"""

# /// cases
# default = { duration_s = 6 }
# ///

from support.case import IS_CONTROL
from support.merges import run_merge_scenario


def write_history(editor):
    editor.call_method("create_branch", branch="other", switch=False)
    for branch in ("fork", "other"):
        editor.insert_after(branch, "import os\n", "import sys\n")
    if not IS_CONTROL:
        editor.merge_branch("fork", "main")
    for branch in ("fork", "other"):
        editor.insert_after(branch, "import os\n", "import re\n")
    if IS_CONTROL:
        editor.merge_branch("fork", "main")
    editor.merge_branch("other", "main")
    editor.merge_branch("other", "fork")
    for branch in ("main", "fork", "other"):
        editor.find_offset(branch, "import sys\n")  # It raises if the line is absent.
    editor.merge_branch("fork", "main")


def read_outcome(replica):
    text = replica.call_method("read_file", path="a.py")["text"]
    return "the line is kept" if "import sys\n" in text else text


run_merge_scenario(write_history, read_outcome, "the line is kept")
