"""Both branches add one line (argument `line`) or one file (`file`), and the fork comments on
it. The comment is detached if both then extend the line before the merge, or if the file is
renamed after the merge.

With --control, only the fork adds it.
"""

import sys

from support.case import IS_CONTROL
from support.merges import run_merge_scenario

IS_FILE = "file" in sys.argv
PATH, COMMENTED_TEXT = "new.py" if IS_FILE else "a.py", "import pickle"
FINAL_PATH = "renamed.py" if IS_FILE else PATH
BRANCHES = ["fork"] if IS_CONTROL else ["main", "fork"]


def write_history(editor):
    for branch in BRANCHES:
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
    if IS_FILE:
        editor.merge_branch()
        editor.call_method("rename_file", path=PATH, to=FINAL_PATH)
    else:
        for branch in BRANCHES:
            editor.insert_after(branch, COMMENTED_TEXT, "  # cache")
        editor.merge_branch()


def read_commented_texts(replica):
    text = replica.call_method("read_file", path=FINAL_PATH)["text"]
    assert COMMENTED_TEXT in text, f"{FINAL_PATH} lacks {COMMENTED_TEXT!r}"
    comments = replica.call_method("list_comments", path=FINAL_PATH)["comments"]
    return [
        (text[comment["offset"] :][: comment["length"]], comment.get("deleted_text"))
        for comment in comments
    ]


run_merge_scenario(write_history, read_commented_texts, [(COMMENTED_TEXT, None)])
