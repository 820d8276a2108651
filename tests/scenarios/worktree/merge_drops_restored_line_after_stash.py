"""A merge must apply the source's insertion of a line that it had deleted.

The parent deletes a line, and two worktrees merge that. One stashes and pops, and then inserts the
line again. The parent merges it, and the other worktree merges the parent.
--control omits the stash.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, THREAD, create_repository, create_subagent_worktree
from support.holds import accept_holds

LINE = "value_5 = compute(5)\n"


def run_history(index):
    owner = create_repository(f"owner_{index}", {".gitignore": ".claude\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.run_edit_call("app.py", LINE, "")
    worktrees = []
    for name in ("first", "second"):
        worktrees.append(worktree := create_subagent_worktree(owner, name))
        worktree.run_shell_call("true")
        worktree.run_shell("cdg merge main")
        if name == "first" and not IS_CONTROL:
            worktree.run_shell("git stash -q; cdg status; git stash pop -q; cdg status")
    worktrees[0].run_write_call("app.py", SOURCE_TEXT)
    accept_holds(worktrees[0])
    owner.run_shell("cdg merge first")
    worktree.run_shell("cdg merge main")
    return owner.read_file("app.py").count(LINE), worktree.read_file("app.py").count(LINE)


run_comparison(lambda: ([(1, 1)] * 6, list(map(run_history, range(6)))))
