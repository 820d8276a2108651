"""A guest's `git clean` on another thread must not remove the owner's file when the guest
returns.
"""

import time

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_shared_checkouts, sync_directories


def check_owner_file():
    owner, guest = create_shared_checkouts()
    owner.write_file("retry.py", "def retry_request(request):\n    return request()\n")
    sync_directories(owner, guest)
    if not IS_CONTROL:
        guest.run_shell("cdg init --thread shop/other")
    time.sleep(0.2)
    guest.run_shell("git clean -fdq; cdg sync")
    guest.run_shell(f"cdg init --thread {THREAD}")
    sync_directories(guest, owner)
    has_file = owner.read_file("retry.py") is not None
    return has_file, "the owner keeps retry.py", f"has_file={has_file}"


run_check(check_owner_file)
