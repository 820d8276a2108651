"""One edit changes a line's value, and inserts before it a line with the same first word and the
old value. Blame must name that edit's prompt for the new line's value.
The control inserts the new line after the changed one.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_old_repository

OLD_LINE, NEW_LINE = "const timeout = 30;\n", "const page = 30;\n"


def compute_results():
    owner = create_old_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="FIRST")
    owner.run_write_call("limits.js", OLD_LINE)
    lines = [NEW_LINE, OLD_LINE.replace("30", "60")][:: -1 if IS_CONTROL else 1]
    owner.send_hook("UserPromptSubmit", prompt="SECOND")
    owner.run_edit_call("limits.js", OLD_LINE, "".join(lines))
    location = f"limits.js:{lines.index(NEW_LINE) + 1}:{NEW_LINE.index('30') + 1}"
    messages = owner.read_json(f"cdg blame {location}")["messages"]
    return ["SECOND"], [message["text"] for message in messages if message["role"] == "user"]


run_comparison(compute_results)
