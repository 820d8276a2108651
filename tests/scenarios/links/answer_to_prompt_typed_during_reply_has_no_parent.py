"""A queued prompt that starts the next turn must be the parent of that turn's reply.

With --control, a call precedes the reply.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.transcripts import start_session


def compute_results():
    checkout, session = start_session("first prompt")
    session.send_hook("UserPromptSubmit", prompt="second prompt")
    session.send_hook("Stop")
    session.fields["prompt_id"] = "next"
    session.append_record("user", message={"content": "second prompt"})
    if IS_CONTROL:
        session.run_write("rates.py", "rates = []\n")
        checkout.run_json("status")
    session.end_turn()
    messages = {item["text"]: item for item in checkout.run_json("log")["messages"]}
    return messages["second prompt"]["message"], messages["Done."]["parent"]


run_comparison(compute_results)
