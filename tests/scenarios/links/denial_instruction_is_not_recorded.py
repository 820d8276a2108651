"""An instruction that is typed with a denial is the prompt of the rest of its turn.

With --control it is an ordinary prompt.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.transcripts import read_root_text, start_session


def compute_results():
    checkout, session = start_session("Run the tests")
    session.deny_call("Bash", {"command": "make test"}, userFeedback="Add the rates")
    if IS_CONTROL:
        session.submit_prompt("Add the rates")
    session.run_write("rates.py", "rates = []\n")
    session.submit_prompt("Add the fees")
    session.run_write("fees.py", "fees = {}\n")
    roots = [read_root_text(checkout, path) for path in ("rates.py", "fees.py")]
    return ["Add the rates", "Add the fees"], roots


run_comparison(compute_results)
