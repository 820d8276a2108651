"""A committed deletion of an earlier commit's line is an edit, also after `git gc`.

--control omits `git gc`.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.run_shell("sed -i '3a debug = 1' app.py; git commit -qam debug")
    owner.run_shell("sed -i '13a feature = 1' app.py; git commit -qam feature")
    sync_directories(owner, guest)
    owner.run_shell("sleep 0.1; sed -i /debug/d app.py; sleep 0.1; git commit -qam cleanup")
    if not IS_CONTROL:
        owner.run_shell("git gc -q")
    sync_directories(owner, guest)
    return "main", guest.read_json("cdg status")["branch"]


run_comparison(compute_results)
