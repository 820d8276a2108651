"""A guest's `git restore --source` and a later edit must not count as a stale save.

--control omits `--source`.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "value_4 ", "owner = 1\nvalue_4 ")
    sync_directories(owner, guest)
    guest.run_shell(
        f"sleep 0.1; git restore {'' if IS_CONTROL else '--source HEAD'} app.py; sleep 0.1"
    )
    guest.replace_text("app.py", "value_14 ", "guest = 1\nvalue_14 ")
    guest.run_shell("sleep 0.1; git commit -qam work")
    sync_directories(guest, owner)
    return (0, 0), (
        guest.read_file("app.py").count("owner"),
        owner.read_file("app.py").count("guest"),
    )


run_comparison(compute_results)
