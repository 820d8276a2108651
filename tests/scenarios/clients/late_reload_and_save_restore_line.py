"""A late reload that a save follows directly must not be recorded as typing.

--control reports the reload before the second remote change.
"""

# /// cases
# default = { duration_s = 3, failure = 'got .*teammate = 1' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.language_client import LanguageClient


def compute_results():
    owner, guest = create_shared_checkouts()
    editor = LanguageClient(owner, "app.py")
    guest.replace_text("app.py", "value_20 =", "teammate = 1\nvalue_20 =")
    sync_directories(guest, owner)
    reloaded_text = owner.read_file("app.py")
    if IS_CONTROL:
        editor.replace_buffer(reloaded_text)
    guest.replace_text("app.py", "teammate = 1", "teammate = 2")
    sync_directories(guest, owner)
    if not IS_CONTROL:
        editor.replace_buffer(reloaded_text)
    owner.run_shell("sleep 1.5")
    editor.save_buffer()
    sync_directories(owner, guest)
    lines = guest.read_file("app.py").splitlines()
    return ["teammate = 2"], [line for line in lines if "teammate" in line]


run_comparison(compute_results)
