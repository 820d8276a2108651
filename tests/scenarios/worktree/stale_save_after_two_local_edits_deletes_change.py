"""A stale save keeps two remote changes although `sed -i` follows each. --control omits the second
`sed`.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SOURCE_TEXT,
    create_shared_checkouts,
    sync_directories,
)


def compute_results():
    owner, guest = create_shared_checkouts()
    for index, (remote, local) in enumerate([(28, 8), (20, 14)]):
        guest.run_shell(f"sed -i '{remote}a teammate_{index} = 1' app.py")
        sync_directories(guest, owner)
        if not (IS_CONTROL and index):
            owner.run_shell(f"sed -i s/value_{local}/renamed/ app.py; cdg status")
    owner.write_file("app.py", "typed = 1\n" + SOURCE_TEXT)
    sync_directories(owner, guest)
    return 2, guest.read_file("app.py").count("teammate")


run_comparison(compute_results)
