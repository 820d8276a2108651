"""Merging a sparse worktree must keep the files outside its cone.

--control omits the commit during the thread.
"""

# /// cases
# default = { duration_s = 20 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, Directory, create_old_repository


def read_merged_file(index):
    owner = create_old_repository(
        f"owner-{index}", {"lib/util.py": "util = 1\n", "doc/a.md": "text\n"}
    )
    owner.run_shell(f"echo .claude >> .git/info/exclude; cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="Edit")
    owner.run_edit_call("lib/util.py", "1", "2")
    if not IS_CONTROL:
        owner.run_shell("git commit -qam work")
    owner.run_shell("git worktree add -q --no-checkout -b worktree-task .claude/worktrees/task")
    worktree = Directory(owner.root / ".claude/worktrees/task")
    worktree.run_shell("git sparse-checkout set doc; git checkout -q")
    worktree.run_edit_call("doc/a.md", "text", "new text")
    worktree.run_shell("cdg status")
    owner.run_shell("cdg merge task")
    return owner.read_file("lib/util.py")


def compute_results():
    # The order of the worktree's parallel setup steps varies, so several threads are tried.
    return {"util = 2\n"}, {read_merged_file(index) for index in range(20)}


run_comparison(compute_results)
