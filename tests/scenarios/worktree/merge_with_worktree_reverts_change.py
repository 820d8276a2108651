"""A merge does not undo a change of a file that the other side never changed.

With `remove` or `line`, a fork deletes a file or line that the owner committed in the thread, and
merges a worktree; the control merges it through `main`. With `mode`, a guest clears a committed
executable bit while the owner merges a worktree; the control omits that merge.
With `uncommitted`, the commit omits an earlier edit of the owner.
"""

# /// cases
# line = { duration_s = 10 }
# "line uncommitted" = { duration_s = 10 }
# mode = { duration_s = 10 }
# "mode uncommitted" = { duration_s = 10 }
# remove = { duration_s = 10 }
# "remove uncommitted" = { duration_s = 10 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    create_fork,
    create_shared_checkouts,
    create_subagent_worktree,
    sync_directories,
)

QUERY = "stat -c %a run.sh; grep -c debug_line app.py; cdg conflicts"


def compute_results():
    expected, actual = [], []
    for index in range(8):
        owner, peer = create_shared_checkouts(
            {"other.py": "first = 1\n"}, f"owner-{index}", f"guest-{index}", f"shop/task-{index}"
        )
        owner.send_hook("UserPromptSubmit", prompt="Prepare")
        if "uncommitted" in sys.argv:
            owner.run_write_call("notes.txt", "Check the totals\n")
        owner.run_shell_call(
            "echo 'exec app' > run.sh; chmod +x app.py; sed -i '9i debug_line()' app.py"
        )
        owner.run_shell("git add -A -- . ':!notes.txt'; git commit -qm second")
        sync_directories(owner, peer)
        worktree, query = create_subagent_worktree(owner, "fix"), QUERY
        worktree.run_edit_call("other.py", "first", "second")
        if "mode" in sys.argv:
            owner.run_shell("cdg sync" if IS_CONTROL else "cdg merge fix; cdg sync")
            peer.run_shell_call("chmod -x app.py")
            command, query = "cdg sync", "stat -c %a app.py; cdg conflicts"
        else:
            peer, command = create_fork(owner, f"fork-{index}"), "cdg merge fix"
            peer.run_shell_call(
                "sed -i /debug_line/d app.py" if "line" in sys.argv else "rm run.sh"
            )
            if IS_CONTROL:
                owner.run_shell(command)
                command = "cdg merge main"
        expected.append(peer.run_shell(f"set +e; {query}", check=False).stdout)
        peer.run_shell(command, check=False)
        actual.append(peer.run_shell(f"set +e; {query}", check=False).stdout)
    return {"is_reverted": False}, {"is_reverted": expected != actual}


run_comparison(compute_results)
