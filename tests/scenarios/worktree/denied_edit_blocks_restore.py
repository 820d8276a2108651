"""`cdg restore` must write a file although an `Edit` of it was denied without a hook.

With --control a hook ends the turn.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.transcripts import start_session


def compute_results():
    checkout, session = start_session("Raise the rate")
    session.run_edit("tax.py", "7", "9")
    session.deny_call("Edit", {"file_path": "tax.py", "old_string": "RATE", "new_string": "FEE"})
    if IS_CONTROL:
        session.end_turn()
    prompt = checkout.run_json("log", "--grep", "Raise the rate")["messages"][0]["message"]
    checkout.run_json("restore", "--source", prompt, ".")
    return "RATE = 7\n", checkout.read_file("tax.py")


run_comparison(compute_results)
