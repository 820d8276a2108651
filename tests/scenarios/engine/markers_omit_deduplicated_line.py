"""The conflict markers of a file show every line of its merged text on some side.

Two branches replace a line by an equal one, and a third inserts a line beside it. The trigger is
that equal change on `main`; --control omits it.
"""

# /// cases
# default = { duration_s = 20 }
# ///

from support import merges
from support.case import IS_CONTROL

merges.THREAD_COUNT = 96  # About one order of actor IDs in six fails.


def write_history(editor):
    editor.call_method("create_branch", branch="third", switch=False)
    for branch in ["fork"] if IS_CONTROL else ["fork", "main"]:
        editor.replace_text(branch, "LIMIT = 1\n", "TIMEOUT = 30\n")
    editor.insert_after("third", "import os\n", "import sys\n")
    editor.merge_branch("fork", "main")
    editor.merge_branch("third", "fork")
    editor.merge_branch("fork", "main")


def read_outcome(replica):
    """Return whether the new line is in the text, and in the text with markers."""
    return [
        "TIMEOUT = 30" in replica.call_method("read_file", path="a.py", **options)["text"]
        for options in ({}, {"conflict_markers": True})
    ]


merges.run_merge_scenario(write_history, read_outcome, [True, True])
