"""A merge with a worktree does not conflict with the only edit of a file.

`fork`, `sibling` or `guest` replaces a binary file that the owner committed in the thread, while
the owner merges a worktree that never changed it. With `line`, a clone of the worktree's branch
deletes a committed line while the worktree merges `main`. --control omits that merge.
With `uncommitted`, the commit omits an earlier edit of the owner.
"""

# /// cases
# fork = { duration_s = 15 }
# guest = { duration_s = 15 }
# line = { duration_s = 15 }
# "line uncommitted" = { duration_s = 15 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    Directory,
    create_fork,
    create_shared_checkouts,
    create_subagent_worktree,
    sync_directories,
)
from support.holds import accept_holds


def compute_results():
    conflict_count = loss_count = 0
    for index in range(12):
        owner, peer = create_shared_checkouts(
            {"other.py": "first = 1\n"}, f"owner-{index}", f"guest-{index}", f"shop/task-{index}"
        )
        owner.send_hook("UserPromptSubmit", prompt="Prepare")
        if "uncommitted" in sys.argv:
            owner.run_write_call("notes.txt", "Check the totals\n")
        owner.run_shell_call(r"printf '\xff1' > logo.png; sed -i '9i debug_line()' app.py")
        owner.run_shell("git add -A -- . ':!notes.txt'; git commit -qm second")
        sync_directories(owner, peer)
        worktree = create_subagent_worktree(owner, "fix")
        worktree.run_edit_call("other.py", "first", "second")
        target, source, path, name = owner, "fix", "logo.png", f"peer-{index}"
        if "line" in sys.argv:
            sync_directories(worktree)
            owner.run_shell(f"cdg clone shop/task-{index} ../{name} --branch fix")
            target, source, path, peer = worktree, "main", "app.py", Directory(name)
            peer.run_edit_call(path, "debug_line()\n", "")
        else:
            if "guest" not in sys.argv:
                peer = (create_fork if "fork" in sys.argv else create_subagent_worktree)(
                    owner, name
                )
            peer.run_shell_call(r"printf '\xff2' > logo.png")
            if "guest" in sys.argv:
                accept_holds(peer)
        if not IS_CONTROL:
            target.run_shell(f"cdg merge {source}")
        sync_directories(peer)
        target.run_shell(
            "cdg sync" if {"guest", "line"} & {*sys.argv} else f"cdg merge {name}", check=False
        )
        conflict_count += bool(target.read_json("cdg conflicts")["conflicts"])
        loss_count += target.read_file(path) != peer.read_file(path)
    return {"conflicts": 0, "reverted": 0}, {"conflicts": conflict_count, "reverted": loss_count}


run_comparison(compute_results)
