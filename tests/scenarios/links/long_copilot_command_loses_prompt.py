"""Copilot CLI sends `postToolUse` for a foreground command after 30 s, although it is still
running. A file that the command writes later must be linked to it.

--control lets the command end before that hook.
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


def create_result(text):
    return {"resultType": "success", "textResultForLlm": text}


def check_case():
    checkout = create_old_repository("shop")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    session = AgentSession(checkout, "copilot")
    session.send_event("prompt", text=PROMPT)
    call = {"command": "make client.py", "description": "Generate the client", "mode": "sync"}
    final_result = create_result("\n<shellId: 0 completed with exit code 0>")

    def write_output():
        checkout.write_file("client.py", "BASE_PATH = '/v2'\n")

    if IS_CONTROL:
        session.run_call("bash", call, write_output, final_result)
    else:
        running_result = create_result(
            "<command with shellId: 0 is still running after 30 seconds.>"
        )
        session.run_call("bash", call, lambda: None, running_result)
        time.sleep(0.5)
        session.run_call("read_bash", {"shellId": "0", "delay": 15}, write_output, final_result)
    session.end_session()
    blame = checkout.run_json("blame", "client.py:1:1")
    return (
        blame["author"] == "copilot" and has_prompt(blame, PROMPT),
        f"author=copilot and the prompt {PROMPT!r}",
        summarize_blame(blame),
    )


run_check(check_case)
