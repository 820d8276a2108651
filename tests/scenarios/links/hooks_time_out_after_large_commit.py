"""One shell call changes 15,000 small files, commits them and switches the git branch. The hooks
must return within the 30 s that `cdg hook install` configures, after which the agent kills them,
and the next prompt must be recorded.

--control makes the change in one call, and the commit and switch in the next.
"""

import json
import subprocess
import time

from support.case import CDG, IS_CONTROL, run_check
from support.conversations import Checkout, Session

FILE_COUNT, HOOK_TIMEOUT_S, PROMPT = 15_000, 30, "Now explain the rate"


def check_case():
    checkout = Checkout(
        "shop",
        {
            f"lib/module{index % 100}/file{index}.py": f"# Copyright 2026\nVALUE = {index}\n"
            for index in range(FILE_COUNT)
        },
    )
    checkout.run_shell("find lib -type f | xargs sed -i s/VALUE/LIMIT/ && git commit -qam limit")
    checkout.run_cdg("init", "--thread", "shop/year")
    session, durations_s = Session(checkout), []
    session.submit_prompt("Update the year on a new branch")

    def send_timed_hook(event, **fields):
        start_time = time.monotonic()
        checkout.run_process(
            ["timeout", "-s", "KILL", HOOK_TIMEOUT_S, CDG, "hook", "claude"],
            check=False,
            input=session.format_payload(event, **fields),
        )
        durations_s.append(round(time.monotonic() - start_time, 1))

    commands = [
        "git checkout -qb year && find lib -type f | xargs sed -i '1s/2026/2027/'",
        "git commit -qam year && git checkout -q main",
    ]
    for index, command in enumerate(commands if IS_CONTROL else [" && ".join(commands)]):
        fields = {
            "tool_name": "Bash",
            "tool_input": {"command": command},
            "tool_use_id": f"toolu_year_{index}",
        }
        send_timed_hook("PreToolUse", **fields)
        checkout.run_shell(command)
        send_timed_hook("PostToolUse", tool_response={}, **fields)
    send_timed_hook("UserPromptSubmit", prompt=PROMPT, prompt_id="second")
    result = subprocess.run(
        [CDG, "log", "--all", "--grep", PROMPT, "--json"],
        cwd=checkout.root,
        env=checkout.environment,
        capture_output=True,
        check=True,
        timeout=600,
    )
    match_count = len(json.loads(result.stdout)["messages"])
    actual = (
        f"hook durations {durations_s} s, {match_count} recorded prompts, "
        f"warnings={checkout.run_cdg('status')['warnings']}"
    )
    return (
        max(durations_s) < HOOK_TIMEOUT_S - 1 and match_count == 1,
        f"hooks under {HOOK_TIMEOUT_S} s and 1 recorded prompt",
        actual,
    )


run_check(check_case)
