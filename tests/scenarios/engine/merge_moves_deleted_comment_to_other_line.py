"""A comment on a deleted line stays deleted when a merge replaces its file.

`main` comments on the line that grants "admin", and deletes that line. A fork edits a distant line.
`main` writes the file again by `remove_file` and `create_file`, with a line that grants "guest",
and merges the fork. With --control, `main` inserts its line by an edit.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD
from support.merges import BranchEditor
from support.replicas import Replica

ADMIN_CALL = 'grant(user, "admin", days=30)'
GUEST_LINE = 'grant(user, "guest", days=30)\n'
TEXT = f"LIMIT = 1\n\nlogin(user)\n{ADMIN_CALL}\nlogout(user)\n"


def compute_results():
    with Replica(ROOT / "store", THREAD, {}) as replica:
        editor = BranchEditor(replica)

        def read_comment():
            text = replica.call_method("read_file", path="a.py")["text"]
            [comment] = replica.call_method("list_comments")["comments"]
            return text[comment["offset"] :][: comment["length"]], comment.get("deleted_text")

        replica.call_method("create_file", path="a.py", text=TEXT)
        anchor = {"path": "a.py", "offset": TEXT.index(ADMIN_CALL), "length": len(ADMIN_CALL)}
        replica.call_method("add_comment", **anchor, text="Security hole: remove this")
        editor.replace_text("main", ADMIN_CALL + "\n", "")
        assert read_comment() == ("", ADMIN_CALL)
        replica.call_method("create_branch", branch="fork", switch=False)
        if IS_CONTROL:
            editor.insert_after("main", "login(user)\n", GUEST_LINE)
        else:
            text = TEXT.replace(ADMIN_CALL + "\n", GUEST_LINE)
            replica.call_method("remove_file", path="a.py")
            replica.call_method("create_file", path="a.py", text=text)
        editor.replace_text("fork", "LIMIT = 1", "LIMIT = 2")
        assert editor.merge_branch() == []
        return ("", ADMIN_CALL), read_comment()


run_comparison(compute_results)
