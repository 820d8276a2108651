"""Undoing a prompt must keep an older file of an ignored directory that its call force-added.

The call also removes an unrelated file. --control omits that removal.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository

PATH, NOTES = "private/notes.txt", "first line of my notes\nsecond line of my notes\n"


def compute_results():
    checkout = create_repository("checkout", {".gitignore": "private/\n", "old.py": "pass\n"})
    checkout.write_file(PATH, NOTES)
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Tidy up")
    checkout.run_shell_call(f"git add -f {PATH}" + "; rm old.py" * (not IS_CONTROL))
    checkout.run_shell(f"cdg restore --source {checkout.find_message_id('Tidy up')} .")
    return NOTES, checkout.read_file(PATH)


run_comparison(compute_results)
