"""The final reply answers the last queued prompt that the model has received.

--control omits the prompt that it has not received.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.transcripts import start_session


def compute_results():
    checkout, session = start_session("first prompt")
    session.send_hook("UserPromptSubmit", prompt="second prompt")
    attachment = {"type": "queued_command", "prompt": "second prompt"}
    session.append_record("attachment", attachment=attachment)
    if not IS_CONTROL:
        session.send_hook("UserPromptSubmit", prompt="third prompt")
    session.end_turn()
    messages = {item["text"]: item for item in checkout.run_json("log")["messages"]}
    return messages["second prompt"]["message"], messages["Done."]["parent"]


run_comparison(compute_results)
