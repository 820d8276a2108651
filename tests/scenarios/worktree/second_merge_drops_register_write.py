"""The second merge of a worktree drops its change of a mode, a path or binary content.

Argument: `mode` (default), `rename` or `binary`. The owner does nothing between the merges. The
result depends on random actor IDs, so the scenario runs 8 times. The control omits the first
merge.
"""

# /// cases
# binary = { duration_s = 3 }
# mode = { duration_s = 3 }
# rename = { duration_s = 3 }
# ///

import sys
import time

from support.case import IS_CONTROL, run_comparison
from support.directories import create_old_repository, create_subagent_worktree

COMMANDS = {
    "mode": ("chmod +x run.sh", "chmod -x run.sh", "stat -c %a run.sh"),
    "rename": ("mv run.sh second.sh", "mv second.sh third.sh", "ls *.sh"),
    "binary": (r"printf '\xff2' > logo.png", r"printf '\xff3' > logo.png", "tail -c1 logo.png"),
}


def compute_results():
    kind = next((name for name in COMMANDS if name in sys.argv), "mode")
    owner_command, worktree_command, query = COMMANDS[kind]
    expected, actual = [], []
    for index in range(8):
        owner = create_old_repository(
            f"owner-{index}", {"run.sh": "exec app\n", "logo.png": b"\xff1"}
        )
        owner.run_shell("cdg init --thread shop/task")
        owner.send_hook("UserPromptSubmit", prompt="Prepare")
        owner.run_shell_call(owner_command)
        owner.run_shell("git add -A; git commit -qm second")
        worktree = create_subagent_worktree(owner, "fix")
        time.sleep(0.2)
        worktree.run_edit_call("app.py", "value_3 =", "renamed =")
        if not IS_CONTROL:
            owner.run_shell("cdg merge fix")
        worktree.run_shell_call(worktree_command)
        exit_status = owner.run_shell("cdg merge fix", check=False).returncode
        expected.append((0, worktree.run_shell(query).stdout.strip()))
        actual.append((exit_status, owner.run_shell(query).stdout.strip()))
    return expected, actual


run_comparison(compute_results)
