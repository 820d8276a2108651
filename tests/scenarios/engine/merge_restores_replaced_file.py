"""A merge into an unchanged branch gives the files of the source, and lists no conflict.

A fork inserts text into a line, and later removes the file and creates it again with one more line.
`main` has not changed since the fork. With --control, the first edit replaces a word instead of
only inserting text.
`rpc`: the fork is a branch of `cdg rpc`.
`checkout`: the fork is a directory in which an agent calls `Edit`, `rm` and `Write`.
"""

# /// cases
# checkout = { duration_s = 2, failure = 'got .*a.py~' }
# rpc = { duration_s = 1, failure = 'got .*a.py~' }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, create_fork, create_repository
from support.merges import BASE_TEXT
from support.replicas import Replica

NEW_VALUE = "2" if IS_CONTROL else "1 + EXTRA"
NEW_TEXT = BASE_TEXT.replace("1", NEW_VALUE) + "cleanup()\n"


def merge_over_rpc():
    with Replica(ROOT / "store", THREAD, {}) as replica:
        replica.call_method("create_file", path="a.py", text=BASE_TEXT)
        replica.call_method("create_branch", branch="fork")
        offset = BASE_TEXT.index("1")
        splice = [offset, 1, NEW_VALUE] if IS_CONTROL else [offset + 1, 0, NEW_VALUE[1:]]
        replica.call_method("edit_file", path="a.py", splices=[splice])
        replica.call_method("remove_file", path="a.py")
        replica.call_method("create_file", path="a.py", text=NEW_TEXT)
        conflicts = replica.call_method("merge_branch", branch="fork", into="main")["conflicts"]
        files = replica.call_method("read_files", branch="main")["files"]
    return ([], {"a.py": NEW_TEXT}), ([conflict["kind"] for conflict in conflicts], files)


def merge_in_checkout():
    owner = create_repository("owner", {"a.py": BASE_TEXT})
    owner.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(owner, "fork")
    fork.run_edit_call("a.py", "LIMIT = 1", f"LIMIT = {NEW_VALUE}")
    fork.run_shell_call("rm a.py")
    fork.run_write_call("a.py", NEW_TEXT)
    exit_status = owner.run_shell("cdg merge fork", check=False).returncode
    files = {path.name: path.read_text() for path in owner.root.glob("a.py*")}
    return (0, {"a.py": NEW_TEXT}), (exit_status, files)


run_comparison(merge_over_rpc if "rpc" in sys.argv else merge_in_checkout)
