"""A deletion that is undone must keep the text's author.

The user types beside an agent's identifier, deletes the whole identifier with Backspace, and
restores it with one undo. After the save all of it is the user's, as exact. --control deletes
it in one change.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository
from support.language_client import LanguageClient


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="Rename the value")
    name = "discounted_price"
    owner.run_edit_call("app.py", "value_1 ", f"{name} ")
    editor = LanguageClient(owner, "app.py")

    def change_text(start, end, text):
        positions = {"start": {"line": 0, "character": start}, "end": {"line": 0, "character": end}}
        editor.text = editor.text[:start] + text + editor.text[end:]
        editor.send_notification("didChange", contentChanges=[{"range": positions, "text": text}])

    change_text(len(name), len(name), ": int")
    step = len(name) if IS_CONTROL else 1
    for end in range(len(name), 0, -step):
        change_text(end - step, end, "")
    change_text(0, 0, name)
    editor.save_buffer()
    return "claude", owner.read_json("cdg blame app.py:1:1")["author"]


run_comparison(compute_results)
