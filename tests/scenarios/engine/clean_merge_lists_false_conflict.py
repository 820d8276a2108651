"""Both branches replace one line equally, and main merges the fork. The fork adds a line below
it, and main merges it again.

Both merges report no conflict, but every replica lists an overlap. With --control, only the fork
replaces the line.
"""

from support.case import IS_CONTROL
from support.merges import run_merge_scenario


def write_history(editor):
    for branch in ["fork"] if IS_CONTROL else ["main", "fork"]:
        editor.replace_text(branch, "LIMIT = 1\n", "LIMIT = 2\n")
    conflicts = editor.merge_branch()
    editor.insert_after("fork", "LIMIT = 2\n", "RETRIES = 3\n")
    conflicts += editor.merge_branch()
    assert not conflicts, f"merge_branch returned {conflicts}"


def read_outcome(replica):
    conflicts = replica.call_method("list_conflicts")["conflicts"]
    return [conflict["kind"] for conflict in conflicts], "<<<<<<<" in replica.call_method(
        "read_file", path="a.py", conflict_markers=True
    )["text"]


run_merge_scenario(write_history, read_outcome, ([], False))
