"""A task keeps the queued prompt that started it, although the transcript lags behind its call.

With --control, nothing is recorded before the transcript has the call.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.transcripts import read_root_text, start_session


def compute_results():
    checkout, session = start_session("first prompt")
    session.send_hook("UserPromptSubmit", prompt="second prompt")
    call = {"tool_name": "Agent", "tool_use_id": "t1", "tool_response": {"agentId": "a1"}}
    session.send_hook("PostToolUse", **call)
    if not IS_CONTROL:
        checkout.run_json("status")
    attachment = {"type": "queued_command", "prompt": "second prompt"}
    session.append_record("attachment", attachment=attachment)
    session.append_record("assistant", message={"content": [{"type": "tool_use", "id": "t1"}]})
    session.submit_prompt("<task-notification>\n<task-id>a1</task-id>")
    session.run_write("rates.py", "rates = []\n")
    return "second prompt", read_root_text(checkout, "rates.py")


run_comparison(compute_results)
