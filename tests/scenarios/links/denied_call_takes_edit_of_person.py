"""A denied shell call must not cause a save that was made while its permission dialog was open.

With --control, the save follows the denial.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.transcripts import start_session


def compute_results():
    checkout, session = start_session("Run the tests")
    call = {"tool_name": "Bash", "tool_input": {"command": "make test"}, "tool_use_id": "t1"}
    session.send_hook("PreToolUse", **call)
    command = "echo 'LIMIT = 100' >> tax.py; sleep 0.1"
    if not IS_CONTROL:
        checkout.run_shell(f"{command}; cdg status")
    result = {"type": "tool_result", "tool_use_id": "t1", "is_error": True}
    session.append_record("user", message={"content": [result]})
    if IS_CONTROL:
        checkout.run_shell(command)
    return "unknown", checkout.blame_text("tax.py", "LIMIT")["certainty"]


run_comparison(compute_results)
