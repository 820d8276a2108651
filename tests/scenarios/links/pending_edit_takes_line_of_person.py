"""A person's line must not be linked to an `Edit` call, which keeps its own line.

While an `Edit` waits for permission, a person appends, 27 lines from its target, a line that
the call also states. The watcher scans it; with `recorded`, a command records it before the call
ends; with `unscanned`, one scan finds both lines. --control appends another line.
"""

# /// cases
# default = { duration_s = 3 }
# recorded = { duration_s = 3 }
# unscanned = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    if not {"recorded", "unscanned"} & set(sys.argv):
        owner.start_watcher()
    owner.send_hook("UserPromptSubmit", prompt="Return early")
    old_text, new_text = "compute(3)\n", "compute(3)\nreturn None\n"

    def apply_edits():
        owner.run_shell(f"echo '{'pass' if IS_CONTROL else 'return None'}' >> app.py; sleep 1")
        if "recorded" in sys.argv:
            owner.run_shell("cdg blame app.py:1:1")
        owner.replace_text("app.py", old_text, new_text)

    path = f"{owner.root}/app.py"
    tool_input = {"file_path": path, "old_string": old_text, "new_string": new_text}
    owner.run_tool_call("Edit", tool_input, apply_edits)
    blames = [owner.read_json(f"cdg blame app.py:{line}:1") for line in (4, 32)]
    return ["exact", "unknown"], [blame["certainty"] for blame in blames]


run_comparison(compute_results)
