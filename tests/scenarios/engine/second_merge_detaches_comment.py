"""A comment keeps its text when a fork edits a function that both branches have added.

`main` and a fork add an equal function, and `main` merges the fork. The fork changes a value in the
function, and `main` merges it again. With --control, only the fork adds the function.
`same_line`: `main` has commented on the variable that gets the value.
`whole_function`: the fork has commented on all lines of the function up to that value.
`new_line`: the fork replaces the line and comments on it, and `main` adds a function after it.
"""

# /// cases
# new_line = { duration_s = 6, failure = 'got .*"..": \d' }
# same_line = { duration_s = 6, failure = 'got .*"..": \d' }
# whole_function = { duration_s = 6, failure = 'got .*height = .": \d' }
# ///

import sys

from support.case import IS_CONTROL
from support.merges import run_merge_scenario

FUNCTION_START = "def get_size():\n    width = 3\n    height = "
FUNCTION = FUNCTION_START + "4\n    return width\n\n"
VARIANT = sys.argv[1]
COMMENTED_TEXT = {
    "new_line": "    width = 5",
    "same_line": "height",
    "whole_function": FUNCTION_START,
}[VARIANT]


def add_comment(editor, branch):
    offset, length = editor.find_offset(branch, COMMENTED_TEXT), len(COMMENTED_TEXT)
    editor.call_method(
        "add_comment", branch=branch, path="a.py", offset=offset, length=length, text="Why?"
    )


def write_history(editor):
    for branch in ["fork"] if IS_CONTROL else ["fork", "main"]:
        editor.insert_after(branch, "LIMIT = 1\n\n", FUNCTION)
    if VARIANT == "whole_function":
        add_comment(editor, "fork")
    elif VARIANT == "same_line" and not IS_CONTROL:
        add_comment(editor, "main")
    assert editor.merge_branch() == []
    if VARIANT == "same_line" and IS_CONTROL:
        add_comment(editor, "main")
    if VARIANT == "new_line":
        editor.replace_text("fork", "    width = 3\n", COMMENTED_TEXT + "\n")
        add_comment(editor, "fork")
        editor.insert_after("main", FUNCTION, "def run():\n    pass\n\n")
    else:
        editor.replace_text("fork", "4", "7")
    assert editor.merge_branch() == []


def read_outcome(replica):
    text = replica.call_method("read_file", path="a.py")["text"]
    assert text.count(COMMENTED_TEXT) == 1, text
    [comment] = replica.call_method("list_comments")["comments"]
    return text[comment["offset"] :][: comment["length"]]


run_merge_scenario(write_history, read_outcome, COMMENTED_TEXT)
