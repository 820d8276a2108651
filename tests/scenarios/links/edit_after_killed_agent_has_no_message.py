"""Blame must describe an edit that a person makes while a killed agent's call is open.

A shell call gets no closing hook. The blame of the line and that of the file must both say that the
file changed on disk. --control omits the call.
"""

# /// cases
# default = { duration_s = 1 }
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
    outputs = [checkout.run_cdg("blame", target).stdout for target in ("app.py:9:1", "app.py")]
    return [True, True], ["Changed on disk" in output for output in outputs]


run_comparison(compute_results)
