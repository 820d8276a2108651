"""A denied shell call must cause only text that its input holds.

A call of `ls` is denied, so it has no closing hook, and the agent completes another call.
Beside a watcher, a person's later save in that turn is linked to `ls` and the agent. --control
omits the watcher.
"""

# /// cases
# default = { duration_s = 10 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    if not IS_CONTROL:
        owner.start_watcher()
    owner.send_hook("UserPromptSubmit", prompt="Explore")
    owner.send_hook("PreToolUse", tool_name="Bash", tool_use_id="1", tool_input={"command": "ls"})
    owner.run_write_call("notes.md", "Findings\n")
    owner.run_shell("sleep 1; echo 'typed = 1' >> app.py; sleep 7")
    owner.send_hook("Stop", last_assistant_message="Done.")
    return False, owner.read_json("cdg blame app.py:31:1")["author"] == "claude"


run_comparison(compute_results)
