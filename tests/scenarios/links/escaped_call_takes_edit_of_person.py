"""A shell call that Escape has denied or interrupted must not cause a person's later edit.

Only the transcript shows its end. With --control a hook reports it too.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.transcripts import start_session


def compute_results():
    checkout, session = start_session("Run the tests")
    session.deny_call("Bash", {"command": "make test"})
    if IS_CONTROL:
        session.end_turn()
    checkout.run_shell("echo 'LIMIT = 100' >> tax.py")
    return "unknown", checkout.blame_text("tax.py", "LIMIT")["certainty"]


run_comparison(compute_results)
