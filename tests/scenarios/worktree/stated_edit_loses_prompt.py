"""The only change of a file, made by a completed edit call that states it, must lead to that
call's prompt.
"""

# /// cases
# reorder = { duration_s = 1 }
# ///

import json
import sys

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository

VARIANT = sys.argv[1]


def check_causes():
    checkout = create_repository(
        "checkout", {"tax.py": "import sys\nimport os\n\nlegacy_rate = 7\nprint(legacy_rate)\n"}
    )
    checkout.run_shell(f"cdg init --thread {THREAD}")
    if VARIANT == "prefix":
        old_text, new_text = ("legacy_rate", "rate") if IS_CONTROL else ("legacy_", "")
        agent, tool_name = "claude", "Edit"
        tool_input = {
            "file_path": str(checkout.root / "tax.py"),
            "old_string": old_text,
            "new_string": new_text,
            "replace_all": True,
        }
    else:
        old_text, new_text = "import sys\nimport os\n", "import os\nimport sys\n"
        hunk = (
            "-import sys\n import os\n+import sys\n"
            if IS_CONTROL
            else "+import os\n import sys\n-import os\n"
        )
        agent, tool_name = "codex", "apply_patch"
        tool_input = {
            "command": f"*** Begin Patch\n*** Update File: tax.py\n@@\n{hunk}*** End Patch\n"
        }

    def send_hook(event_name, **fields):
        payload = {
            "session_id": "session-1",
            "cwd": str(checkout.root),
            "hook_event_name": event_name,
            **fields,
        }
        checkout.run_shell(f"cdg hook {agent}", input_text=json.dumps(payload))

    call = {"tool_name": tool_name, "tool_use_id": "call-1", "tool_input": tool_input}
    send_hook("UserPromptSubmit", prompt="Clean up tax.py")
    send_hook("PreToolUse", **call)
    checkout.write_file("tax.py", checkout.read_file("tax.py").replace(old_text, new_text))
    send_hook("PostToolUse", **call)
    roots = {
        line: checkout.read_json(f"cdg blame tax.py:{line}")["messages"][-1]["text"]
        for line in (1, 2, 4, 5)
    }
    unlinked = {
        line: text[:50]
        for line, text in roots.items()
        if not text.startswith(("Clean up", "Imported"))
    }
    return not unlinked, "each line leads to the prompt or the import", unlinked


run_check(check_causes)
