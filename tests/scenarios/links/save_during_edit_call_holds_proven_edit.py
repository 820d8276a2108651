"""A successful Edit call is exact and never held, although an editor saves another file.

The guest's agent edits the owner's line. Between its write and its closing hook, the person saves
another file in an editor with `cdg lsp`. With --control, that save follows the closing hook.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.holds import list_held_paths
from support.language_client import LanguageClient

OLD_TEXT, NEW_TEXT = "limit = 1", "maximum = 2"


def compute_results():
    owner, guest = create_shared_checkouts({"notes.txt": "first\n"})
    owner.run_shell(f"echo '{OLD_TEXT}' >> app.py")
    sync_directories(owner, guest)
    client = LanguageClient(guest, "notes.txt")
    client.replace_buffer("first\nsecond\n")
    guest.send_hook("UserPromptSubmit", prompt="Raise the limit")

    def apply_edit():
        guest.replace_text("app.py", OLD_TEXT, NEW_TEXT)
        if not IS_CONTROL:
            client.save_buffer()

    path = str(guest.root / "app.py")
    tool_input = {"file_path": path, "old_string": OLD_TEXT, "new_string": NEW_TEXT}
    guest.run_tool_call("Edit", tool_input, apply_edit)
    if IS_CONTROL:
        client.save_buffer()
    guest.send_hook("Stop")
    sync_directories(guest, owner)
    return ("exact", [], NEW_TEXT), (
        guest.run_json("blame", "app.py:31")["certainty"],
        list_held_paths(guest),
        owner.read_file("app.py").splitlines()[-1],
    )


run_comparison(compute_results)
