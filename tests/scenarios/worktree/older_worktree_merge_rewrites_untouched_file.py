"""Merging a worktree of an older commit replaces the newer commit's text by a copy, in an
untouched file.

Argument: `fork` (default; a fork's deletion is lost), `guest` (a guest's deletion is undone),
`comment` (a comment is detached) or `log` (the subagent's call is listed as changing the file).
With `reset`, the worktree starts at HEAD, and git then resets it.
The control creates the worktree at HEAD.
"""

# /// cases
# comment = { duration_s = 2 }
# fork = { duration_s = 3 }
# guest = { duration_s = 3 }
# "guest reset" = { duration_s = 3 }
# log = { duration_s = 2 }
# ///

import sys
import time

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    clone_repository,
    create_fork,
    create_old_repository,
    create_subagent_worktree,
    start_cluster,
    sync_directories,
)

LINE = "enable_debug_output()\n"


def compute_results():
    start_cluster()
    owner = create_old_repository("owner", {"other.py": "first = 1\n"})
    owner.replace_text("app.py", "value_9 =", LINE + "value_9 =")
    owner.run_shell("git commit -qam second; cdg init --thread shop/task")
    owner.run_shell("cdg comment app.py:9 -m Why; cdg sync")
    owner.send_hook("UserPromptSubmit", prompt="Clean up")
    if "guest" in sys.argv:
        peer = clone_repository(owner, "guest")
        peer.run_shell("cdg clone shop/task .")
    else:
        peer = create_fork(owner, "cleanup")
    peer.run_edit_call("app.py", LINE, "")
    sync_directories(peer)
    revision, has_reset = "HEAD" if IS_CONTROL else "HEAD~", "reset" in sys.argv
    worktree = create_subagent_worktree(owner, "fix", "HEAD" if has_reset else revision)
    if has_reset:
        worktree.run_shell_call(f"git reset -q --hard {revision}")
    time.sleep(0.2)
    worktree.run_edit_call("other.py", "first", "second")
    owner.run_shell("cdg merge fix")
    if "comment" in sys.argv:
        output = owner.run_shell("cdg comment --json").stdout
        print(output)
        return False, '"length":0' in output
    if "log" in sys.argv:
        lines = owner.run_shell("cdg log --oneline -- app.py").stdout.splitlines()
        return [], [line for line in lines if "Edit" in line]
    if "guest" in sys.argv:
        sync_directories(owner, peer)
    else:
        owner.run_shell("cdg merge cleanup")
    return {"deleted_line_count": 0}, {"deleted_line_count": owner.read_file("app.py").count(LINE)}


run_comparison(compute_results)
