"""The state of removed worktrees must leave the disk at some time after their thread has.

100 subagents each edit a file in their own git worktree, which git then removes. Their thread is
pruned, and a sync runs a year later. With --control, the subagents work in the checkout itself.
"""

# /// cases
# default = { duration_s = 45, needs = ["faketime"], failure = 'got \d{4,} KiB' }
# ///

import shutil

from support.case import IS_CONTROL, run_check
from support.conversations import Session
from support.directories import create_repository, create_subagent_worktree, start_cluster

SUBAGENT_COUNT, MAX_STATE_KIB = 100, 3000


def check_behavior():
    start_cluster()
    checkout = create_repository("shop", {".gitignore": ".claude/\n"})
    checkout.run_shell("cdg init --thread shop/first")
    session = Session(checkout)
    session.submit_prompt("Fix each issue in a subagent")
    for index in range(SUBAGENT_COUNT):
        directory = checkout if IS_CONTROL else create_subagent_worktree(checkout, f"issue-{index}")
        subagent = Session(directory)
        subagent.fields |= session.fields | {"cwd": str(directory.root), "agent_id": f"a{index}"}
        subagent.send_hook("SubagentStart")
        subagent.run_write(f"fix{index}.py", f"ISSUE = {index}\n")
        subagent.send_hook("SubagentStop", last_assistant_message="Done.")
        if not IS_CONTROL:
            checkout.run_shell(f"git worktree remove --force {directory.root}")
    session.end_session()
    checkout.run_shell("git add -A; git commit -qm fixes --allow-empty")
    output = checkout.run_shell("cdg init --thread shop/second; cdg sync --prune").stdout
    assert "Deleted the local copy of thread shop/first" in output, output
    for offset in ("+30d", "+365d"):
        checkout.run_process(
            ["faketime", "-m", "-f", offset, shutil.which("cdg"), "sync", "--prune"]
        )
    state_kib = int(checkout.run_shell("du -sk .git/cdg").stdout.split()[0])
    return state_kib <= MAX_STATE_KIB, f"at most {MAX_STATE_KIB} KiB of state", f"{state_kib} KiB"


run_check(check_behavior)
