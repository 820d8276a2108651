"""Deletions of two equal lines that are far apart must merge without a conflict, as in git.

The parent commits two `debug()` lines before it creates a worktree. Each side deletes one of them.
--control makes the lines different.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, THREAD, create_repository, create_subagent_worktree


def compute_results():
    first, second = "(3)\ndebug()\n", "(20)\ntrace()\n" if IS_CONTROL else "(20)\ndebug()\n"
    owner = create_repository("owner", {".gitignore": ".claude\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.run_write_call("app.py", SOURCE_TEXT.replace("(3)\n", first).replace("(20)\n", second))
    owner.run_shell_call("git commit -qam debug")
    worktree = create_subagent_worktree(owner, "task")
    worktree.run_shell_call("true")
    worktree.run_edit_call("app.py", first, "(3)\n")
    owner.run_edit_call("app.py", second, "(20)\n")
    exit_status = owner.run_shell("cdg merge task", check=False).returncode
    return (0, 0), (exit_status, owner.read_file("app.py").count("()"))


run_comparison(compute_results)
