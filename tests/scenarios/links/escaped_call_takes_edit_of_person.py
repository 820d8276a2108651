"""A shell call that Escape has denied or interrupted must not cause a person's later edit.

Only the transcript shows its end. With --control a hook reports it too.
"""

from support.case import IS_CONTROL, run_comparison
from support.transcripts import start_session


def compute_results():
    checkout, session = start_session("Run the tests")
    call = {"tool_name": "Bash", "tool_input": {"command": "make test"}, "tool_use_id": "t1"}
    session.send_hook("PreToolUse", **call)
    if IS_CONTROL:
        session.send_hook("PostToolUseFailure", **call)
    result = {"type": "tool_result", "tool_use_id": "t1", "is_error": True}
    session.append_record("user", message={"content": [result]})
    checkout.run_shell("echo 'LIMIT = 100' >> tax.py")
    return "unknown", checkout.blame_text("tax.py", "LIMIT")["certainty"]


run_comparison(compute_results)
