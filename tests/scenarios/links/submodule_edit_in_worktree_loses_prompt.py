"""An agent's Edit call in a submodule of its git worktree must be linked to its prompt.

With --control, the call edits a file of the worktree that is outside the submodule.
"""

# /// cases
# default = { duration_s = 4 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, create_subagent_worktree

SUBMODULE_COMMAND = "git -c protocol.file.allow=always submodule --quiet"
PATH = "app.py" if IS_CONTROL else "library/app.py"


def compute_results():
    create_repository("library")
    owner = create_repository("owner")
    owner.run_shell(
        f"{SUBMODULE_COMMAND} add ../library; git commit -qm library; cdg init --thread {THREAD}"
    )
    worktree = create_subagent_worktree(owner, "agent")
    worktree.run_shell(f"{SUBMODULE_COMMAND} update --init")
    worktree.send_hook("UserPromptSubmit", prompt="Cache the value")
    worktree.run_edit_call(PATH, "compute(20)", "read_cache(20)")
    worktree.send_hook("Stop")
    owner.run_shell("cdg merge agent")
    blame = owner.run_json("blame", f"{PATH}:20:13")
    roles = [message["role"] for message in blame["messages"]]
    return ("claude", "exact", ["tool", "user"]), (blame["author"], blame["certainty"], roles)


run_comparison(compute_results)
