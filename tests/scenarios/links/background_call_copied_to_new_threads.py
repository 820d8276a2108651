"""A conversation leaves a background command running, and is idle for 11 minutes. Three
unrelated conversations follow.

`search`: The prompt was sent once and caused no edit, so search must list it once, and it must
be the title of one thread. `command`: After all conversations have ended, some thread must hold
the background call's command. faketime skips the 11 minutes. --control ends the first
conversation before the others.
"""

import sys

from support.case import IS_CONTROL, ROOT, run_check
from support.conversations import Checkout, Session
from support.local_cluster import Cluster

PROMPT, COMMAND = "Start the devserver", "npm run dev"


def check_case():
    cluster = Cluster()
    checkout = Checkout("shop", {"tax.py": "RATE = 7\n"}, cluster=cluster)
    checkout.enable_recording()
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    fields = {
        "tool_name": "Bash",
        "tool_input": {"command": COMMAND, "run_in_background": True},
        "tool_use_id": "toolu_server",
    }
    session.send_hook("PreToolUse", **fields)
    session.send_hook("PostToolUse", tool_response={"backgroundTaskId": "task1"}, **fields)
    session.send_hook("Stop", last_assistant_message="Started.", background_tasks=[{"id": "task1"}])
    if IS_CONTROL:
        session.send_hook("SessionEnd")
    library = checkout.run_process(
        ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"]
    ).stdout.strip()
    checkout.environment |= {
        "LD_PRELOAD": library,
        "FAKETIME": "+11m",
        "NO_FAKE_STAT": "1",
        "DONT_FAKE_MONOTONIC": "1",
    }
    for index in range(3):
        other = Session(checkout)
        other.submit_prompt(f"Unrelated question {index}")
        other.end_session()
    session.send_hook("SessionEnd")
    checkout.environment.pop("LD_PRELOAD", None)
    checkout.run_cdg("sync")
    checkout.wait_for_index()
    threads = checkout.run_cdg("threads")["threads"]
    if sys.argv[1] == "search":
        match_count, titles = (
            len(checkout.run_cdg("search", "devserver")["prompts"]),
            [thread["title"] for thread in threads],
        )
        return (
            match_count == titles.count(PROMPT) == 1,
            "1 match, and 1 thread with that title",
            f"{match_count} matches and the titles {titles}",
        )
    texts = []
    for index, thread in enumerate(threads):
        checkout.run_cdg("clone", thread["name"], ROOT / f"clone{index}")
        texts += [
            message["text"]
            for message in Checkout(f"clone{index}", cluster=cluster).run_cdg("log", "--all")[
                "messages"
            ]
            if message["role"] == "tool"
        ]
    return any(COMMAND in text for text in texts), f"a tool message with {COMMAND!r}", texts


run_check(check_case)
