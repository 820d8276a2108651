"""A subagent's deletions must be merged, or be conflicts, if its git worktree started from a
commit made during the thread.

With the argument `parent`, the parent deletes the text after the worktree has started, and the
merge must not restore it.
"""

import sys

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository, create_subagent_worktree

DEBUG_LINE = "log_request_headers(request)\n"


def check_merged_deletions():
    checkout = create_repository("checkout", {"README.md": "Instal the package.\n"})
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook(
        "UserPromptSubmit", prompt="Debug the request, commit, and let a subagent clean up"
    )
    checkout.run_edit_call("app.py", "value_3 =", DEBUG_LINE + "value_3 =")
    checkout.run_shell_call("echo 'replay_last_request()' > replay.py")
    checkout.run_shell_call("git add -A; git commit -qm debug")
    if IS_CONTROL:
        # The commit is then the thread's first import.
        checkout.run_shell(f"cdg init --thread {THREAD}-2")
    worktree = create_subagent_worktree(checkout, "cleanup")
    worktree.run_edit_call("README.md", "Instal ", "Install ")
    deleting_directory = checkout if "parent" in sys.argv else worktree
    deleting_directory.run_edit_call("app.py", DEBUG_LINE, "")
    deleting_directory.run_shell_call("rm replay.py")
    conflicts = checkout.read_json("cdg merge cleanup")["conflicts"]
    has_line, has_file = (
        DEBUG_LINE in checkout.read_file("app.py"),
        checkout.read_file("replay.py") is not None,
    )
    is_correct = not (has_line or has_file) or bool(conflicts)
    return (
        is_correct,
        "the line and replay.py are deleted, or conflicts",
        f"has_line={has_line}, has_file={has_file}, conflicts={conflicts}",
    )


run_check(check_merged_deletions)
