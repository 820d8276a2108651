"""Typing that `cdg lsp` reports must have the user as its author.

A running shell call has appended to a file. The editor reloads it, and the user types a line
and saves. With `created`, the call creates the file, and the editor opens it.
--control scans before the typing.
"""

# /// cases
# default = { duration_s = 1 }
# created = { duration_s = 1 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository
from support.language_client import LanguageClient

PATH = "new.py" if "created" in sys.argv else "app.py"


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    open_editor = None if "created" in sys.argv else LanguageClient(owner, PATH)

    def type_line():
        if IS_CONTROL:
            owner.run_shell("cdg status")
        editor = open_editor or LanguageClient(owner, PATH)
        if open_editor:
            editor.replace_buffer(owner.read_file(PATH))
        editor.replace_buffer("typed = 1\n" + editor.text)
        editor.save_buffer()

    owner.send_hook("UserPromptSubmit", prompt="Generate and test")
    owner.run_shell_call(f"echo generated >> {PATH}", type_line)
    lines = (1, owner.read_file(PATH).count("\n"))
    authors = [owner.read_json(f"cdg blame {PATH}:{line}:1")["author"] for line in lines]
    return ["user", "claude"], authors


run_comparison(compute_results)
