"""A merge must apply a commit of the source that equals an edit which the target has undone.

`pull`: the parent tries a value and undoes it, without a commit. The worktree pulls a teammate's
commit with that value. `reapply`: the parent commits and reverts it. The worktree merges both
commits and then cherry-picks the first. --control lets the parent try another value.
"""

# /// cases
# pull = { duration_s = 2 }
# reapply = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    clone_repository,
    create_repository,
    create_subagent_worktree,
)


def compute_results(variant):
    owner = create_repository("owner", {".gitignore": ".claude\n", "flags.py": "CACHE = False\n"})
    teammate = clone_repository(owner, "teammate")
    teammate.run_shell("echo 'CACHE = True' > flags.py; git commit -qam 'Enable the cache'")
    owner.run_shell(f"cdg init --thread {THREAD}")
    worktree = create_subagent_worktree(owner, "task")
    worktree.run_shell_call("true")
    value = "None" if IS_CONTROL else "True"
    for old_text, new_text in (("False", value), (value, "False")):
        owner.run_edit_call("flags.py", old_text, new_text)
        if variant == "reapply":
            owner.run_shell_call(f"git commit -qam {new_text}")
    if variant == "reapply" and not IS_CONTROL:
        worktree.run_shell_call("git merge -q main")
        worktree.run_shell_call("git cherry-pick main~")
    else:
        worktree.run_shell_call(f"git pull -q {teammate.root} main")
    assert worktree.read_file("flags.py") == "CACHE = True\n"
    exit_status = owner.run_shell("cdg merge task", check=False).returncode
    return (0, "CACHE = True\n"), (exit_status, owner.read_file("flags.py"))


run_comparison(compute_results, sys.argv[1])
