"""A merge must keep a file that git restored after a rename, and its edits.

`mv FILE copy.py`, a scan and `git restore .` leave both files. --control uses `cp` instead.
`renamed_before`: the worktree had already renamed FILE. The merge must keep FILE.
`renamed_after`: FILE is renamed again later. A later worktree's edit of it must follow it.
`removed_copy`: as `renamed_before`, but the copy is removed. FILE must get the owner's edit.
`merged_by_git`: as `removed_copy`, but git has merged the first rename into the owner.
`rewritten`: as `removed_copy`, but FILE is rewritten before and after. The merge must keep it.
`merged_file`: the worktree got FILE by a merge, stashed and edited it. FILE lacks that edit.
"""

# /// cases
# merged_by_git = { duration_s = 3 }
# merged_file = { duration_s = 3 }
# removed_copy = { duration_s = 3 }
# renamed_after = { duration_s = 3 }
# renamed_before = { duration_s = 3 }
# rewritten = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, create_subagent_worktree


def copy_file(directory, path):
    directory.run_shell("git add -A; git commit -qm work --allow-empty; cdg status")
    directory.run_shell(f"{'cp' if IS_CONTROL else 'mv'} {path} copy.py; cdg status")
    directory.run_shell("git restore .; cdg status")


def compute_results(variant):
    owner = create_repository("owner", {".gitignore": ".claude\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    if variant == "renamed_after":
        copy_file(owner, "app.py")
    worktree = create_subagent_worktree(owner, "task")
    worktree.run_shell_call("true")
    if variant == "renamed_before":
        worktree.run_shell("mv app.py main.py; cdg status")
        copy_file(worktree, "main.py")
        expected_paths, command = ["copy.py", "main.py"], "ls"
    elif variant in ("removed_copy", "merged_by_git"):
        worktree.run_shell("mv app.py main.py; cdg status")
        copy_file(worktree, "main.py")
        worktree.run_shell_call("rm copy.py")
        path = "app.py"
        if variant == "merged_by_git":
            owner.run_shell_call("git merge -q worktree-task")
            path = "main.py"
        owner.run_edit_call(path, "compute(5)", "corrected(5)")
        expected_paths, command = ["main.py"], "grep -l corrected *"
    elif variant == "rewritten":
        worktree.run_shell("mv app.py main.py; cdg status")
        worktree.run_shell_call("seq 30 > main.py")
        copy_file(worktree, "main.py")
        worktree.run_shell_call("rm copy.py")
        worktree.run_shell_call("seq 100 130 > main.py")
        expected_paths, command = ["main.py"], "grep -l 130 *"
    elif variant == "renamed_after":
        worktree.run_edit_call("app.py", "compute(5)", "corrected(5)")
        owner.run_shell("mv app.py main.py; cdg status")
        expected_paths, command = ["main.py"], "grep -l corrected *"
    else:
        owner.run_write_call("cart.py", "def compute_total():\n    return old()\n")
        worktree.run_shell("cdg merge main; git stash -qu; cdg status; git stash pop; cdg status")
        worktree.run_edit_call("cart.py", "old()", "corrected()")
        copy_file(worktree, "cart.py")
        expected_paths, command = ["cart.py", "copy.py"], "grep -l corrected *"
    owner.run_shell("cdg merge task")
    return expected_paths, owner.run_shell(command, check=False).stdout.split()


run_comparison(compute_results, sys.argv[1])
