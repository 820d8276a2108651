"""Merging a worktree undoes a guest's unsynced change of a file that the subagent never changed.

Argument: `remove` (default), `delete_line`, `edit`, `chmod`, or `merge`, in which the guest merges
the worktree while the worktree merges `main`. The result depends on random IDs, so the
scenario runs 12 times. In the control, the guest syncs before the owner syncs and merges.
"""

# /// cases
# chmod = { duration_s = 15 }
# delete_line = { duration_s = 15 }
# edit = { duration_s = 15 }
# merge = { duration_s = 15 }
# remove = { duration_s = 15 }
# ///

import sys
import time

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, create_subagent_worktree, sync_directories

QUERY = (
    "grep -r debug_ --include='*.py*' --exclude-dir=.claude . | sort; stat -c %a scratch.py || :"
)


def compute_results():
    expected, actual = [], []
    for index in range(12):
        owner, guest = create_shared_checkouts(
            {"other.py": "first = 1\n"}, f"owner-{index}", f"guest-{index}", f"shop/task-{index}"
        )
        owner.send_hook("UserPromptSubmit", prompt="Prepare")
        owner.run_edit_call("app.py", "value_9 =", "debug_line()\nvalue_9 =")
        owner.run_write_call("scratch.py", "debug_script()\n")
        owner.run_shell("git add -A; git commit -qm second")
        sync_directories(owner, guest)
        worktree = create_subagent_worktree(owner, "fix")
        time.sleep(0.2)
        worktree.run_edit_call("other.py", "first", "second")
        if "delete_line" in sys.argv:
            guest.run_edit_call("app.py", "debug_line()\n", "")
        elif "edit" in sys.argv:
            guest.run_edit_call("app.py", "debug_line", "debug_output")
        elif "chmod" in sys.argv:
            guest.run_shell_call("chmod +x scratch.py")
        elif "merge" in sys.argv:
            sync_directories(worktree, owner, guest)
            guest.run_shell("cdg merge fix")
            worktree.run_shell("cdg merge main")
        else:
            guest.run_shell_call("rm scratch.py")
        expected.append((guest.run_shell(QUERY).stdout, 0))
        sync_directories(*([guest, owner] if IS_CONTROL else [guest]))
        owner.run_shell("cdg merge fix")
        sync_directories(owner, guest)
        conflict_count = len(guest.read_json("cdg conflicts")["conflicts"])
        actual.append((guest.run_shell(QUERY).stdout, conflict_count))
    return sorted(set(expected)), sorted(set(actual))


run_comparison(compute_results)
