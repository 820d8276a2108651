"""`cdg run` records the file that its command writes, or exits with a nonzero status.

worktree: it starts in a git worktree inside the checkout.
repository: the command writes into a repository that it creates.
existing: that repository exists before the command starts.
The control uses a plain subdirectory.
"""

# /// cases
# existing = { duration_s = 2 }
# repository = { duration_s = 2 }
# worktree = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.directories import create_subagent_worktree
from support.sandboxes import create_sandbox


def check_case():
    directory, message_id = create_sandbox("GENERATE")
    script = "mkdir -p output; echo generated > output/table.txt"
    if "worktree" in sys.argv and not IS_CONTROL:
        directory = create_subagent_worktree(directory, "task")
    elif "existing" in sys.argv and not IS_CONTROL:
        directory.run_shell("git init -q output; echo old > output/table.txt")
    elif not IS_CONTROL:
        script = f"git init -q output; {script}"
    result = directory.run_cdg("run", "--cause", message_id, "--", "sh", "-c", script, check=False)
    is_recorded = "output/table.txt" in directory.run_cdg("log", "--all").stdout
    return (
        is_recorded or result.returncode != 0,
        "a recorded file or a nonzero status",
        f"status {result.returncode} and {'a' if is_recorded else 'no'} recorded file",
    )


run_check(check_case)
