"""Both sides of a merge have util.py with equal text. The result lacks it, without a conflict.

With --control, main does not remove its copy before it merges the fork.
"""

from support.case import IS_CONTROL
from support.merges import run_merge_scenario

FILE_TEXT = "def parse(): ...\n"


def write_history(editor):
    for branch in ("main", "fork"):
        editor.call_method("create_file", branch=branch, path="util.py", text=FILE_TEXT)
    editor.call_method("create_branch", branch="integration", switch=False)
    editor.merge_branch("fork", "integration")
    if not IS_CONTROL:
        editor.call_method("remove_file", path="util.py")
    editor.merge_branch("fork")
    for branch in ("main", "integration"):
        assert (
            editor.call_method("read_file", branch=branch, path="util.py")["text"] == FILE_TEXT
        ), f"util.py differs on {branch}"
    editor.merge_branch("integration")


def read_outcome(replica):
    return replica.call_method("list_files")["paths"]


run_merge_scenario(write_history, read_outcome, ["a.py", "util.py"])
