"""`copilot -p` sends `sessionEnd` with the reason `complete` when a turn ends, waits for its
background command, and then continues the session. The command's edit must be linked to it.

--control ends the turn only after the command.
"""

# /// cases
# default = { duration_s = 2, failure = 'got author=user certainty=unknown' }
# ///

import time

from support.agent_sessions import AgentSession
from support.case import IS_CONTROL, run_check
from support.conversations import has_prompt, summarize_blame
from support.directories import THREAD, create_old_repository

PROMPT = "Generate the client"
NOTIFICATION = (
    "<system_notification>\nThe command (shellId: 0) has completed.\n</system_notification>"
)


def check_case():
    checkout = create_old_repository("shop")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    session = AgentSession(checkout, "copilot")
    session.send_event("prompt", text=PROMPT)
    call = {"command": "make client.py", "description": "Generate the client", "mode": "async"}
    session.run_call("bash", call, lambda: None)
    if not IS_CONTROL:
        session.end_session()
    time.sleep(0.5)
    checkout.write_file("client.py", "BASE_PATH = '/v2'\n")
    session.send_event("prompt", text=NOTIFICATION)
    session.end_session()
    blame = checkout.run_json("blame", "client.py:1:1")
    return (
        blame["author"] == "copilot" and has_prompt(blame, PROMPT),
        f"author=copilot and the prompt {PROMPT!r}",
        summarize_blame(blame),
    )


run_check(check_case)
