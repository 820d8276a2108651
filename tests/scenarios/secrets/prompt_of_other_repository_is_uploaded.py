"""A Codex call whose `workdir` is an enabled repository does not bring its conversation there.

The conversation is in another repository, inside the enabled one with `inner`, or with `outer`
in the directory around it. It is recorded with `outer`, or if its repository is `enabled`, but
never if that is `disabled`. With `claude`, that agent has entered the enabled repository.
--control runs a call that must not be recorded in the conversation's own directory.
"""

# /// cases
# default = { duration_s = 3 }
# "claude disabled" = { duration_s = 3 }
# "claude inner disabled" = { duration_s = 3 }
# enabled = { duration_s = 3 }
# "inner disabled" = { duration_s = 3 }
# outer = { duration_s = 3 }
# "outer disabled" = { duration_s = 3 }
# ///

import json
import sys

from support.case import CDG, IS_CONTROL, run_comparison
from support.conversations import Checkout, Session


def compute_results():
    shop, is_outer = Checkout("work/shop", {"tax.py": "RATE = 7\n"}), "outer" in sys.argv
    other = Checkout("work") if is_outer else Checkout("private", {"notes.txt": "notes\n"})
    if "inner" in sys.argv:
        other = Checkout("work/shop/notes", {"notes.txt": "notes\n"})
    shop.enable_recording()
    if "enabled" in sys.argv:
        other.enable_recording()
    if "disabled" in sys.argv:
        other.run_shell("git init -q && cdg disable")
    is_recorded = "enabled" in sys.argv or (is_outer and "disabled" not in sys.argv)
    agent = "claude" if "claude" in sys.argv else "codex"
    if agent == "claude":
        other.variables["CLAUDE_PROJECT_DIR"] = str(other.root)
    Session(shop).submit_prompt("Set the rate")
    call = {
        "cwd": str(other.root if IS_CONTROL and not is_recorded else shop.root),
        "tool_name": "Bash",
        "tool_input": {"command": "grep takeover tax.py"},
        "tool_use_id": "call_1",
    }
    for event, fields in (
        ("UserPromptSubmit", {"cwd": str(other.root), "prompt": "Plan the takeover"}),
        ("PreToolUse", call),
        ("PostToolUse", call | {"tool_response": ""}),
    ):
        payload = {"session_id": "other", "turn_id": "1", "hook_event_name": event} | fields
        other.run_process([CDG, "hook", agent, "--if-enabled"], input=json.dumps(payload))
    return {"is_recorded": is_recorded}, {
        "is_recorded": "takeover" in shop.run_shell("cdg log --all").stdout
    }


run_comparison(compute_results)
