"""`cdg init` must succeed although an agent was killed while an `Edit` of a merged file waited.

With --control, the session ends normally.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_fork, create_repository


def compute_results():
    parent = create_repository("parent")
    parent.run_shell("cdg init --thread shop/first")
    create_fork(parent, "fork").run_shell("echo 'fork_line = 1' >> app.py")
    tool_input = {"file_path": "app.py", "old_string": "value_9", "new_string": "other"}
    parent.send_hook("PreToolUse", tool_name="Edit", tool_use_id="t1", tool_input=tool_input)
    parent.run_shell("cdg merge fork")
    if IS_CONTROL:
        parent.send_hook("SessionEnd")
    return 0, parent.run_shell("cdg init --thread shop/second", check=False).returncode


run_comparison(compute_results)
