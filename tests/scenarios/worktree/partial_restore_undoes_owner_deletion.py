"""A guest's partial restore beside a staged deletion must not reach the owner.

--control omits `git add`.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "value_3 = compute(3)\n", "")
    sync_directories(owner, guest)
    if not IS_CONTROL:
        guest.run_shell("git add -u; cdg sync")
    owner.replace_text("app.py", "value_4 = compute(4)\n", "")
    owner.replace_text("app.py", "value_21 = compute(21)\n", "")
    sync_directories(owner, guest)
    guest.run_shell("sleep 0.1; git restore -p", input_text="y\nn\n")
    sync_directories(guest, owner)
    return 0, owner.read_file("app.py").count("value_4 ")


run_comparison(compute_results)
