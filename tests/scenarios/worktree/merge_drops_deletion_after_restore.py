"""A fork's deletion is not merged after git discarded that line in the owner and `cdg restore`
recovered it.

The control recovers the line with `git stash pop`.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_fork, create_old_repository

LINE = "enable_debug_output()\n"


def compute_results():
    owner = create_old_repository("owner")
    owner.run_shell("cdg init --thread shop/task")
    owner.send_hook("UserPromptSubmit", prompt="Debug")
    owner.run_edit_call("app.py", "value_9 =", LINE + "value_9 =")
    fork = create_fork(owner, "cleanup")
    version = ",".join(owner.read_json("cdg status")["version"])
    owner.run_shell("git stash -q; cdg status")
    owner.run_shell("git stash pop" if IS_CONTROL else f"cdg restore --source {version} .")
    fork.run_edit_call("app.py", LINE, "")
    owner.run_shell("cdg merge cleanup")
    return {"line_count": 0}, {"line_count": owner.read_file("app.py").count(LINE)}


run_comparison(compute_results)
