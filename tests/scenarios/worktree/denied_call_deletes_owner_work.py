"""A call that never ran must not turn a guest's later git command into an edit.

The argument selects the call. With `background`, it does run. --control omits the call.
"""

# /// cases
# background = { duration_s = 3 }
# commit = { duration_s = 3 }
# rm = { duration_s = 3 }
# sed = { duration_s = 3 }
# ///

import datetime
import json
import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import create_shared_checkouts, sync_directories

COMMANDS = {
    "sed": ("sed -i s/value_20/other/ app.py", "git restore ."),
    "commit": ("ruff format app.py && git commit -am format", "git restore ."),
    "rm": ("rm *.py", "git clean -fd"),
    "background": ("rm -rf build && make serve", "git clean -fd"),
}


def compute_results(variant):
    (call, command), transcript = COMMANDS[variant], ROOT / "transcript.jsonl"
    owner, guest = create_shared_checkouts()
    owner.run_shell("echo owner | tee -a app.py new.py")
    sync_directories(owner, guest)
    guest.send_hook("UserPromptSubmit", prompt="Tidy up")
    if not IS_CONTROL:
        fields = {"tool_name": "Bash", "tool_use_id": "call", "tool_input": {"command": call}}
        guest.send_hook("PreToolUse", transcript_path=str(transcript), **fields)
    if variant != "background":
        result = {"type": "tool_result", "tool_use_id": "call", "is_error": True}
        timestamp = datetime.datetime.now(datetime.UTC).isoformat()
        record = {"type": "user", "timestamp": timestamp, "message": {"content": [result]}}
        transcript.write_text(json.dumps(record) + "\n")
    guest.run_shell(f"sleep 0.1; {command}")
    sync_directories(guest, owner)
    return 2, owner.run_shell("cat *.py").stdout.count("owner")


run_comparison(compute_results, sys.argv[1])
