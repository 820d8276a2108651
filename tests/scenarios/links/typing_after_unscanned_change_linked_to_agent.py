"""Typing that `cdg lsp` reports must have the user as its author.

A running shell call has appended to a file. The editor reloads it, and the user types a line
and saves. The line is attributed to the agent and its prompt. --control lets the call write
another file.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository
from support.language_client import LanguageClient


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    editor = LanguageClient(owner, "app.py")

    def type_line():
        editor.replace_buffer(owner.read_file("app.py"))
        editor.replace_buffer("typed = 1\n" + editor.text)
        editor.save_buffer()

    owner.send_hook("UserPromptSubmit", prompt="Generate and test")
    owner.run_shell_call(f"echo generated >> {'other' if IS_CONTROL else 'app'}.py", type_line)
    return "user", owner.read_json("cdg blame app.py:1:1")["author"]


run_comparison(compute_results)
