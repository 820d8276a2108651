"""A merge does not conflict with a worktree's copy of edits that the owner has committed.

The commit omits an earlier edit of the owner. `superseded`: the
worktree merges a fork that has an earlier content of a committed file. `renamed`: the worktree
renames a committed file, and merges the owner's edit of it after the owner has merged the worktree.
The result may depend on random IDs, so several threads are tried. --control commits all edits.
"""

# /// cases
# renamed = { duration_s = 25 }
# superseded = { duration_s = 25 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, create_subagent_worktree


def list_conflicted_paths(variant, index):
    owner = create_repository(f"owner-{index}", {".gitignore": ".claude\n", "logo.png": b"\xff0"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.run_write_call("notes.txt", "Check the totals\n")
    owner.run_shell_call(r"printf '\xff1' > logo.png; seq 40 > numbers")
    owner.run_shell(f"cdg fork ../fork-{index} -b fork")
    owner.run_shell_call(r"printf '\xff2' > logo.png")
    owner.run_shell(f"git add {'-A' if IS_CONTROL else 'logo.png numbers'}; git commit -qm second")
    worktree = create_subagent_worktree(owner, "task")
    worktree.run_shell_call("true")
    if variant == "renamed":
        owner.run_shell("cdg merge task")
        worktree.run_shell_call("mv numbers moved")
        worktree.run_shell("cdg merge fork", check=False)
        owner.run_shell_call("sed -i 5d numbers")
    worktree.run_shell(f"cdg merge {'main' if variant == 'renamed' else 'fork'}", check=False)
    paths = {conflict["path"] for conflict in worktree.read_json("cdg conflicts")["conflicts"]}
    return sorted(paths & ({"moved", "numbers"} if variant == "renamed" else {"logo.png"}))


def compute_results(variant):
    results = (list_conflicted_paths(variant, index) for index in range(20))
    return [], next(filter(None, results), [])


run_comparison(compute_results, sys.argv[1])
