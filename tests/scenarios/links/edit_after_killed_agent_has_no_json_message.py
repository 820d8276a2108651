"""The JSON blame of a person's edit must have a message while a killed agent's call is open.

A shell call gets no closing hook. --control omits the call, and the edit has a `system` message.
"""

# /// cases
# default = { duration_s = 1, failure = 'got ..$' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Change the value")
    if not IS_CONTROL:
        call = {"tool_name": "Bash", "tool_use_id": "call-1", "tool_input": {"command": "make"}}
        checkout.send_hook("PreToolUse", **call)
    checkout.replace_text("app.py", "value_9 = compute(9)", "manual")
    messages = checkout.run_json("blame", "app.py:9:1")["messages"]
    return ["system"], [message["role"] for message in messages]


run_comparison(compute_results)
