"""An instruction that is typed with an approval is the prompt of the rest of its turn.

Other text beside a tool result is not. With --control it is an ordinary prompt.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.transcripts import read_root_text, start_session


def compute_results():
    checkout, session = start_session("Run the tests")
    for source, text in [("user_temporary", "Add the rates"), ("config", "Tool output")]:
        session.append_record(
            "user",
            message={"content": [{"type": "tool_result"}, {"type": "text", "text": text}]},
            promptId=session.fields["prompt_id"],
            permissionDecision={"decision": "accept", "source": source},
        )
    if IS_CONTROL:
        session.submit_prompt("Add the rates")
    session.run_write("rates.py", "rates = []\n")
    return "Add the rates", read_root_text(checkout, "rates.py")


run_comparison(compute_results)
