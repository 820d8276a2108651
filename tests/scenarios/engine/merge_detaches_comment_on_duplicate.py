"""Both branches add one line (argument `line`) or one file (`file`), and the fork comments on
it. The merge reports the text as deleted.

With --control, only the fork adds it.
"""

import sys

from support.case import IS_CONTROL
from support.merges import run_merge_scenario

IS_FILE = "file" in sys.argv
PATH, COMMENTED_TEXT = "new.py" if IS_FILE else "a.py", "import pickle"


def write_history(editor):
    for branch in ["fork"] if IS_CONTROL else ["main", "fork"]:
        if IS_FILE:
            editor.call_method("create_file", branch=branch, path=PATH, text=COMMENTED_TEXT + "\n")
        else:
            editor.insert_after(branch, "import os\n", COMMENTED_TEXT + "\n")
    offset = editor.find_offset("fork", COMMENTED_TEXT, PATH)
    editor.call_method(
        "add_comment",
        branch="fork",
        path=PATH,
        offset=offset,
        length=len(COMMENTED_TEXT),
        text="Unsafe; use json.",
    )
    editor.merge_branch()


def read_commented_texts(replica):
    text = replica.call_method("read_file", path=PATH)["text"]
    assert COMMENTED_TEXT in text, f"{PATH} lacks {COMMENTED_TEXT!r}"
    comments = replica.call_method("list_comments", path=PATH)["comments"]
    return [
        (text[comment["offset"] :][: comment["length"]], comment.get("deleted_text"))
        for comment in comments
    ]


run_merge_scenario(write_history, read_commented_texts, [(COMMENTED_TEXT, None)])
