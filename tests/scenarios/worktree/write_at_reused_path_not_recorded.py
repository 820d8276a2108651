"""A file that a completed `Write` creates must be recorded although its closing hook cannot scan.

The path once had an older untracked file. Another process holds the scan lock for over 250 ms
during the closing hook. --control omits the lock.
"""

# /// cases
# default = { duration_s = 2 }
# ///

import fcntl

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster, owner = start_cluster(), create_repository("owner")
    owner.write_file("plan.md", "An old draft\n")
    owner.run_shell(f"cdg init --thread {THREAD}; rm plan.md; cdg sync")
    owner.send_hook("UserPromptSubmit", prompt="Write a plan")
    with next(owner.root.rglob("*scan*lock*")).open() as lock:

        def write_plan():
            owner.write_file("plan.md", "The new plan\n")
            if not IS_CONTROL:
                fcntl.flock(lock, fcntl.LOCK_EX)

        tool_input = {"file_path": f"{owner.root}/plan.md", "content": "The new plan\n"}
        owner.run_tool_call("Write", tool_input, write_plan)
    owner.send_hook("Stop", last_assistant_message="Done.")
    owner.run_shell("cdg sync")
    return ["app.py", "plan.md"], sorted(read_cluster_files(cluster))


run_comparison(compute_results)
