"""The comments of a version depend only on its ancestors, and follow a merged copy.

Two branches create an equal file and comment on it, and a merge keeps one copy. The trigger is an
unrelated file at that path on `main`; --control omits it. Another branch later removes the files.
"""

# /// cases
# default = { duration_s = 15 }
# ///

from support import merges
from support.case import IS_CONTROL

merges.THREAD_COUNT = 64  # About one order of actor IDs in four fails.


def write_history(editor):
    call = editor.call_method
    call("create_branch", branch="other", switch=False)
    for branch in ("fork", "other"):
        call("create_file", branch=branch, path="x", text="reviewed\n")
        call("add_comment", branch=branch, path="x", offset=0, length=8, text="Why?")
    if not IS_CONTROL:
        call("create_file", path="x", text="unrelated\n")
    editor.merge_branch("other", "fork")
    editor.merge_branch("fork", "main")


def read_outcome(replica):
    """Return the comments' lengths on `main`, before and after the writes to another branch."""
    call = replica.call_method

    def list_lengths():
        return sorted(comment["length"] for comment in call("list_comments")["comments"])

    first_lengths = list_lengths()
    call("create_branch", branch="later", switch=False)
    for path in call("list_files")["paths"][::-1]:
        call("remove_file", branch="later", path=path)
    return first_lengths, list_lengths()


merges.run_merge_scenario(write_history, read_outcome, ([8, 8], [8, 8]))
