"""The next thread must have all of a merge that a pending `Edit` has delayed.

`cdg init` runs before and after the session ends. With --control, the `Edit` names another file.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_fork, create_repository


def compute_results():
    parent = create_repository("parent", {"util.py": "LIMIT = 1\n"})
    parent.run_shell("cdg init --thread shop/first")
    create_fork(parent, "fork").run_shell("echo 'fork_line = 1' | tee -a app.py util.py")
    path = "other.py" if IS_CONTROL else "app.py"
    tool_input = {"file_path": path, "old_string": "value_9", "new_string": "other"}
    parent.send_hook("PreToolUse", tool_name="Edit", tool_use_id="denied", tool_input=tool_input)
    parent.run_shell("cdg merge fork")
    parent.run_shell("cdg init --thread shop/second", check=False)
    parent.send_hook("SessionEnd")
    parent.run_shell("cdg init --thread shop/second")
    return [True, True], ["fork_line" in parent.read_file(path) for path in ("app.py", "util.py")]


run_comparison(compute_results)
