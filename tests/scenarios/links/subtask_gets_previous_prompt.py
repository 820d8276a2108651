"""The edits of `/subtask`, which raises no prompt hook, must lead to its request.

With --control that hook is raised.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.transcripts import read_root_text, start_session


def compute_results():
    checkout, session = start_session("What is a monad?")
    session.end_turn()
    session.fields["prompt_id"] = "next"
    if IS_CONTROL:
        session.submit_prompt("Add the rates")
    session.fields["agent_id"] = "a1"
    session.path = session.path.with_suffix("") / "subagents/agent-a1.jsonl"
    session.path.parent.mkdir(parents=True)
    session.send_hook("SubagentStart")
    session.append_record("user", message={"content": "Add the rates"})
    session.run_write("rates.py", "rates = []\n")
    return "Add the rates", read_root_text(checkout, "rates.py")


run_comparison(compute_results)
