"""A background subagent's edit, and the turn of its notification, keep the prompt that started it.

It is started by `skill` or `workflow`, by a person's `command`, or before `clear`.
--control starts it by `Agent`.
"""

# /// cases
# clear = { duration_s = 2 }
# command = { duration_s = 2 }
# skill = { duration_s = 2 }
# workflow = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.conversations import Session
from support.transcripts import TranscriptSession, read_root_text, start_session


def compute_results():
    checkout, session = start_session("first prompt")
    variant, task = "agent" if IS_CONTROL else sys.argv[1], "a1"
    if variant == "workflow":
        task = "w1"
        session.start_task("Workflow", {}, {"taskId": task, "runId": "wf_1"})
        sidecar = session.path.with_suffix("") / "subagents/workflows/wf_1/agent-a1.meta.json"
        checkout.write_file(sidecar, "{}")
    else:
        if variant != "command":
            session.start_task("Skill" if variant == "skill" else "Agent", {}, {"agentId": task})
        session.send_hook("SubagentStart", agent_id=task)
    session.send_hook("Stop", background_tasks=[{"id": task}])
    if variant == "clear":
        session.send_hook("SessionEnd", reason="clear")
        checkout.run_json("init", "--thread", "shop/next")
        session = TranscriptSession(checkout)
    session.submit_prompt("second prompt")
    session.send_hook("Stop", background_tasks=[{"id": task}])
    subagent = Session(checkout)
    subagent.fields = session.fields | {"agent_id": "a1"}
    subagent.run_write("rates.py", "rates = []\n")
    session.submit_prompt(f"<task-notification>\n<task-id>{task}</task-id>")
    session.run_write("summary.md", "Summary\n")
    roots = [read_root_text(checkout, path) for path in ("rates.py", "summary.md")]
    return ["first prompt"] * 2, roots


run_comparison(compute_results)
