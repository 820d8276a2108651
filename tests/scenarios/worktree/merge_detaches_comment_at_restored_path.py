"""A comment must follow a line that a merge moves to a restored path.

The parent adds a line, and a reviewer comments on it. A worktree renames the file and restores its
old path with git. --control copies the file instead.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, create_subagent_worktree, start_cluster


def compute_results():
    cluster, owner = start_cluster(), create_repository("owner", {".gitignore": ".claude\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    worktree = create_subagent_worktree(owner, "task")
    worktree.run_shell_call(f"{'cp' if IS_CONTROL else 'mv'} app.py copy.py")
    worktree.run_shell_call("git restore .")
    owner.run_edit_call("app.py", "value_5 =", "reviewed()\nvalue_5 =")
    owner.run_shell("cdg sync")
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("sync")
        offset = owner.read_file("app.py").index("reviewed")
        replica.call_method("add_comment", path="app.py", offset=offset, length=8, text="Why?")
        replica.call_method("sync")
        owner.run_shell("cdg sync; cdg merge task; cdg sync; grep reviewed *.py")
        replica.call_method("sync")
        [comment] = replica.call_method("list_comments")["comments"]
    return (8, None), (comment["length"], comment.get("deleted_text"))


run_comparison(compute_results)
