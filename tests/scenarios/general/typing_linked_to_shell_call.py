"""A person's save during a shell call is never that call's exact edit.

With `reading`, the command cannot write, so the save has no cause. With `twins` it can: a save and
a write by the command then leave the same evidence, and both are inferred. With `editor`, `cdg lsp`
reports the save, which is then exactly the person's. --control saves after the call.
"""

# /// cases
# editor = { duration_s = 1 }
# reading = { duration_s = 1 }
# twins = { duration_s = 1 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, THREAD, create_repository
from support.language_client import LanguageClient

SAVED_TEXT = "typed_by_hand = True\n" + SOURCE_TEXT


def save_in_editor(checkout):
    editor = LanguageClient(checkout, "app.py")
    editor.replace_buffer(SAVED_TEXT)
    editor.save_buffer()


WRITERS = {
    "person": lambda checkout: checkout.write_file("app.py", SAVED_TEXT),
    "command": lambda checkout: checkout.run_shell("cat > app.py", True, SAVED_TEXT),
    "editor": save_in_editor,
}


def blame_write(command, writer):
    """Returns the certainty of the change, and its author unless that is the person."""
    checkout = create_repository(writer)
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Wait for the build")
    checkout.run_shell_call(command, lambda: IS_CONTROL or WRITERS[writer](checkout))
    checkout.send_hook("Stop")
    if IS_CONTROL:
        WRITERS[writer](checkout)
    blame = checkout.read_json("cdg blame app.py:1:1")
    author = blame["author"] if blame["author"] in ("claude", "unknown") else "person"
    return blame["certainty"], author


def compute_results(variant):
    if variant == "editor":
        return ("exact", "person"), blame_write("python3 --version", "editor")
    if variant == "reading":
        return ("unknown", "person" if IS_CONTROL else "unknown"), blame_write("sleep 1", "person")
    expected = ("unknown", "person") if IS_CONTROL else ("inferred", "claude")
    return [expected] * 2, [
        blame_write("python3 --version", writer) for writer in ("person", "command")
    ]


run_comparison(compute_results, sys.argv[1])
