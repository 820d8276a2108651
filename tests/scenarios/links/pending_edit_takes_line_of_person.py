"""A person's line must not be linked to an `Edit` call as exact.

While an `Edit` waits for permission, a person appends, 27 lines from its target, a line that
the call also states, and the watcher scans it. After the call has run, both lines are the
agent's, as exact. --control appends another line.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.start_watcher()
    owner.send_hook("UserPromptSubmit", prompt="Return early")
    old_text, new_text = "compute(3)\n", "compute(3)\nreturn None\n"

    def apply_edits():
        owner.run_shell(f"echo '{'pass' if IS_CONTROL else 'return None'}' >> app.py; sleep 1")
        owner.replace_text("app.py", old_text, new_text)

    path = f"{owner.root}/app.py"
    tool_input = {"file_path": path, "old_string": old_text, "new_string": new_text}
    owner.run_tool_call("Edit", tool_input, apply_edits)
    blame = owner.read_json("cdg blame app.py:32:1")
    return False, (blame["author"], blame["certainty"]) == ("claude", "exact")


run_comparison(compute_results)
