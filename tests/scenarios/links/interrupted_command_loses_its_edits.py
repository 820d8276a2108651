"""A command keeps the edit that it made before Escape interrupted it. --control scans it first."""

# /// cases
# default = { duration_s = 2, failure = "got 'Changed on disk" }
# ///

from support.case import IS_CONTROL, run_comparison
from support.transcripts import read_root_text, start_session


def compute_results():
    checkout, session = start_session("Generate and test")
    call = {"tool_name": "Bash", "tool_input": {"command": "make"}, "tool_use_id": "t1"}
    session.send_hook("PreToolUse", **call)
    checkout.run_shell("echo 'rates = []' > rates.py; sleep 0.1")
    if IS_CONTROL:
        checkout.run_cdg("status")
    result = {"type": "tool_result", "tool_use_id": "t1", "is_error": True}
    session.append_record("user", message={"content": [result]})
    return "Generate and test", read_root_text(checkout, "rates.py")


run_comparison(compute_results)
