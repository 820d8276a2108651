"""Undoing a prompt must not remove a file of an ignored directory that predates the thread.

The prompt's call runs `git add -f` on the file. --control ignores the file by name instead.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository

PATH, NOTES = "private/notes.txt", "first line of my notes\nsecond line of my notes\n"


def compute_results():
    rule = "notes.txt\n" if IS_CONTROL else "private/\n"
    checkout = create_repository("checkout", {".gitignore": rule})
    checkout.write_file(PATH, NOTES)
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Tidy up")
    checkout.run_shell_call(f"git add -f {PATH}")
    checkout.run_shell(f"cdg restore --source {checkout.find_message_id('Tidy up')} .")
    return NOTES, checkout.read_file(PATH)


run_comparison(compute_results)
