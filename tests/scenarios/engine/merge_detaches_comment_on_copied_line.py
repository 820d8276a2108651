"""A comment follows a line that a merge copies to the file that stays.

The trigger is that both branches have created an equal file, of which a first merge keeps one.
--control creates it only on the fork.
"""

# /// cases
# default = { duration_s = 6 }
# ///

from support.case import IS_CONTROL
from support.merges import run_merge_scenario


def write_history(editor):
    call = editor.call_method
    for branch in ["fork"] if IS_CONTROL else ["fork", "main"]:
        call("create_file", branch=branch, path="x", text="aa\nbb\ncc\ndd\nee\n")
    editor.merge_branch()
    call("edit_file", branch="fork", path="x", splices=[[12, 3, "reviewed\n"]])
    call("add_comment", branch="fork", path="x", offset=12, length=8, text="Why?")
    call("edit_file", branch="main", path="x", splices=[[6, 0, "other\n"]])
    editor.merge_branch()


def read_outcome(replica):
    [comment] = replica.call_method("list_comments")["comments"]
    text = replica.call_method("read_file", path="x")["text"]
    return text, comment["length"], comment.get("deleted_text")


run_merge_scenario(write_history, read_outcome, ("aa\nbb\nother\ncc\ndd\nreviewed\n", 8, None))
