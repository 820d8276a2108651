"""A save that deletes a teammate's line and adds another must be shared, also before `git diff`.

--control omits `git diff`.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "value_4 ", "print(debug)\nvalue_4 ")
    owner.replace_text("app.py", "value_24 ", "feature = 1\nvalue_24 ")
    sync_directories(owner, guest)
    guest.run_shell("sleep 0.1; sed -i '/debug/d; 12a guest = 1' app.py; sleep 3")
    if not IS_CONTROL:
        guest.run_shell("git diff")
    sync_directories(guest, owner)
    branch = guest.read_json("cdg status")["branch"]
    return ("main", 1), (branch, owner.read_file("app.py").count("guest"))


run_comparison(compute_results)
