"""A successful Edit call is exact and never held, also if its closing hook arrives after 8 s.

The guest runs `cdg watch`, and its agent edits the owner's line. With --control, the delay is 1 s.
"""

# /// cases
# default = { duration_s = 14, failure = 'got ..inferred' }
# ///

import time

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.holds import list_held_paths

OLD_TEXT, NEW_TEXT = "limit = 1", "maximum = 2"


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.run_shell(f"echo '{OLD_TEXT}' >> app.py")
    sync_directories(owner, guest)
    guest.start_watcher()
    guest.send_hook("UserPromptSubmit", prompt="Raise the limit")

    def apply_edit():
        guest.replace_text("app.py", OLD_TEXT, NEW_TEXT)
        time.sleep(1 if IS_CONTROL else 8)

    path = str(guest.root / "app.py")
    tool_input = {"file_path": path, "old_string": OLD_TEXT, "new_string": NEW_TEXT}
    guest.run_tool_call("Edit", tool_input, apply_edit)
    guest.send_hook("Stop")
    sync_directories(guest, owner)
    return ("exact", [], NEW_TEXT), (
        guest.run_json("blame", "app.py:31")["certainty"],
        list_held_paths(guest),
        owner.read_file("app.py").splitlines()[-1],
    )


run_comparison(compute_results)
