"""Undoing a prompt must not remove an untracked file that predates the thread.

The argument selects the trigger: stash or ignored. --control omits it.
"""

# /// cases
# ignored = { duration_s = 2 }
# stash = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository

NOTES = "first line of my notes\nsecond line of my notes\n"


def compute_results():
    is_ignored = "ignored" in sys.argv and not IS_CONTROL
    checkout = create_repository("checkout", {".gitignore": "notes.txt\n" * is_ignored})
    checkout.write_file("notes.txt", NOTES)
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Tidy up")
    checkout.run_shell_call("git add -f notes.txt")
    if "ignored" not in sys.argv and not IS_CONTROL:
        checkout.run_shell_call("git stash -q")
        checkout.run_shell_call("git stash pop -q")
    checkout.run_shell(f"cdg restore --source {checkout.find_message_id('Tidy up')} .")
    return NOTES, checkout.read_file("notes.txt")


run_comparison(compute_results)
