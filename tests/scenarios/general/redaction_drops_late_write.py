"""A write to a replaced file within 10 s is recorded, also if the sync that replaced it brought
a redaction of another file.

The write reaches the replaced inode through a hard link. --control redacts nothing.
"""

import os
import time

from support.case import IS_CONTROL, ROOT, require_trigger, run_comparison
from support.directories import SECRET, create_shared_checkouts, start_cluster, sync_directories


def compute_results():
    start_cluster()
    owner, guest = create_shared_checkouts()
    owner.write_file("settings.py", f"KEY = '{SECRET}'\n")
    sync_directories(owner, guest)
    os.link(guest.root / "app.py", ROOT / "link.py")
    guest.run_shell("cdg sync")
    owner.replace_text("app.py", "compute(3)", "remote(3)")
    if not IS_CONTROL:
        owner.run_shell(f"cdg redact --text {SECRET}")
    sync_directories(owner, guest)
    start_time = time.monotonic()
    guest.run_shell("cdg status")
    with open(ROOT / "link.py", "a") as file:
        file.write("late = 1\n")
    require_trigger(time.monotonic() - start_time < 5, "the write was not within 5 s of the sync")
    guest.run_shell("cdg sync; cdg sync; cdg status")
    return "late = 1", guest.read_file("app.py").splitlines()[-1]


run_comparison(compute_results)
