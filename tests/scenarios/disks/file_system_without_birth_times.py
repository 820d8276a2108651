"""Without birth times, ordinary work must be recorded, and moved private files must not.

Inodes of 128 bytes have no birth time, and their other times have no nanoseconds.
--control uses the usual inodes.
"""

# /// cases
# default = { duration_s = 8, needs = ["loop devices"] }
# ///

from support.admission import list_unrecorded_paths
from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster
from support.disks import Disk

STEPS = [
    "echo new > new.py",
    "mv app.py main.py; echo edit >> main.py",
    "mv lib src",
    "echo staged > staged.tmp; cdg status; sleep 2.1; cdg status; mv staged.tmp staged.py",
    "mv private/key moved_key",
    "mv notes moved_notes; echo more >> moved_notes",
]


def compute_results():
    cluster = start_cluster()
    Disk(options=[] if IS_CONTROL else ["-I", "128"])
    checkout = create_repository("disk/checkout", {".gitignore": "private/\n", "lib/a.py": "a\n"})
    checkout.run_shell("mkdir private; echo key > private/key; echo notes > notes")
    assert (checkout.run_shell("stat -c %W notes").stdout != "0\n") == IS_CONTROL
    checkout.run_shell(f"cdg init --thread {THREAD}")
    for step in STEPS:
        checkout.run_shell(f"{step}; cdg sync")
    expected = [".gitignore", "main.py", "new.py", "src/a.py", "staged.py"]
    return (expected, ["moved_key", "moved_notes"]), (
        sorted(read_cluster_files(cluster)),
        list_unrecorded_paths(checkout),
    )


run_comparison(compute_results)
