"""More than 5 characters that are inserted and deleted before a save must not be stored.

A pasted card number is replaced, in one change, by a placeholder with the same punctuation.
After the save, a teammate reads all 19 characters in the history. --control uses a placeholder
without hyphens.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories
from support.language_client import LanguageClient


def compute_results():
    owner, guest = create_shared_checkouts()
    editor = LanguageClient(owner, "app.py")
    number = "4929-1837-5520-6641"
    placeholder = "placeholder" if IS_CONTROL else "replace-before-running-locally"
    editor.replace_buffer(f'card = "{number}"\n{SOURCE_TEXT}')
    editor.replace_buffer(f'card = "{placeholder}"\n{SOURCE_TEXT}')
    editor.save_buffer()
    sync_directories(owner, guest)
    actor = guest.read_json("cdg blame app.py:1:9")["delta"].split("-")[0]
    commands = [f"cdg show {actor}-{sequence:08x}:app.py" for sequence in range(20)]
    return False, any(number in guest.run_shell(command, False).stdout for command in commands)


run_comparison(compute_results)
