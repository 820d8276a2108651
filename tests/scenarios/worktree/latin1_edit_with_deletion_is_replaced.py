"""Deleting a teammate's line in a Latin-1 file must not remove the save's other edit from the disk.

--control uses UTF-8.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories


def compute_results():
    content = (SOURCE_TEXT + "# café\n").encode("utf-8" if IS_CONTROL else "latin-1")
    owner, guest = create_shared_checkouts({"app.py": content})
    owner.run_shell("sed -i '3a print(debug)' app.py")
    sync_directories(owner, guest)
    guest.write_file("app.py", content + b"typed = 1\n")
    sync_directories(guest, owner)
    conflicts = guest.read_json("cdg conflicts")["conflicts"]
    return (1, []), (guest.read_file("app.py").count("typed"), conflicts)


run_comparison(compute_results)
