"""A merge keeps a line that both of its sides have and that nobody deleted.

`main` saves a file as editors do: rename to a backup, create, remove the backup. A first merge
keeps the conflicting edit of the fork in the backup. The trigger is that the fork then removes its
file and creates it again with equal text before a second merge; --control omits that.
"""

# /// cases
# default = { duration_s = 6 }
# ///

from support.case import IS_CONTROL
from support.merges import BASE_TEXT, run_merge_scenario


def write_history(editor):
    call = editor.call_method
    editor.insert_after("fork", "import os\n", "import important\n")
    call("rename_file", path="a.py", to="a.py.bak")
    call("create_file", path="a.py", text=BASE_TEXT.replace("LIMIT = 1", "LIMIT = 2"))
    call("remove_file", path="a.py.bak")
    editor.merge_branch()
    if not IS_CONTROL:
        text = call("read_file", branch="fork", path="a.py")["text"]
        call("remove_file", branch="fork", path="a.py")
        call("create_file", branch="fork", path="a.py", text=text)
    for branch in ("main", "fork"):
        assert "import important" in str(call("read_files", branch=branch)["files"])
    editor.merge_branch()


def read_outcome(replica):
    files = replica.call_method("read_files")["files"]
    if any("import important" in text for text in files.values()):
        return "the line is kept"
    return files, replica.call_method("list_conflicts")["conflicts"]


run_merge_scenario(write_history, read_outcome, "the line is kept")
