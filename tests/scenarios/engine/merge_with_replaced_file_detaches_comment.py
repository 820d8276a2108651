"""A comment stays on a line that a clean merge keeps, if another branch has replaced the file.

A branch replaces a file by `remove_file` and `create_file`, with one different line.
`renamed`: the commenting branch adds a line, comments on it and renames the file, and the replacing
branch merges it. --control omits the rename.
`replaced_twice`: the commenting branch has replaced the file too. A third branch deletes a line and
merges both. With --control, the second replacement is an edit with the same result.
"""

# /// cases
# renamed = { duration_s = 6, failure = 'got .*length 0, deleted_text' }
# replaced_twice = { duration_s = 6, failure = 'got .*length 0, deleted_text' }
# ///

import sys

from support.case import IS_CONTROL
from support.merges import BASE_TEXT, run_merge_scenario

COMMENTED_LINE = "import sys\n"


def replace_file(editor, branch, text):
    editor.call_method("remove_file", branch=branch, path="a.py")
    editor.call_method("create_file", branch=branch, path="a.py", text=text)


def add_comment(editor, branch):
    offset, length = editor.find_offset(branch, COMMENTED_LINE), len(COMMENTED_LINE)
    editor.call_method(
        "add_comment", branch=branch, path="a.py", offset=offset, length=length, text="Why?"
    )


def write_renamed_history(editor):
    editor.insert_after("fork", "import os\n", COMMENTED_LINE)
    add_comment(editor, "fork")
    if not IS_CONTROL:
        editor.call_method("rename_file", branch="fork", path="a.py", to="b.py")
    replace_file(editor, "main", BASE_TEXT + "cleanup()\n")
    assert editor.merge_branch("fork", "main") == []


def write_twice_replaced_history(editor):
    for branch in ("second", "target"):
        editor.call_method("create_branch", branch=branch, switch=False)
    editor.replace_text("target", "LIMIT = 1\n", "")
    replace_file(editor, "fork", COMMENTED_LINE + BASE_TEXT)
    add_comment(editor, "fork")
    if IS_CONTROL:
        editor.replace_text("second", "main()\n", "cleanup()\n")
    else:
        replace_file(editor, "second", BASE_TEXT.replace("main()", "cleanup()"))
    assert editor.merge_branch("fork", "target") == []
    assert editor.merge_branch("second", "target") == []
    assert editor.merge_branch("target", "main") == []


def read_outcome(replica):
    [(path, text)] = replica.call_method("read_files")["files"].items()
    assert text.count(COMMENTED_LINE) == 1 and "cleanup()\n" in text, text
    [comment] = replica.call_method("list_comments")["comments"]
    if "deleted_text" in comment or comment["path"] != path:
        return f"length {comment['length']}, deleted_text {comment.get('deleted_text')!r}"
    return text[comment["offset"] :][: comment["length"]]


run_merge_scenario(
    write_renamed_history if "renamed" in sys.argv else write_twice_replaced_history,
    read_outcome,
    COMMENTED_LINE,
)
