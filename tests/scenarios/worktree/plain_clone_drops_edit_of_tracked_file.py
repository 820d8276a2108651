"""A clone without git must record its edit of a file that git still tracks despite a later
rule.

--control adds a rule that does not match the file.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    Directory,
    create_repository,
    start_cluster,
    sync_directories,
)


def compute_results():
    start_cluster()
    owner, guest = create_repository("owner", {"rates.csv": "old\n"}), Directory("guest")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync; cdg clone {THREAD} ../guest")
    owner.write_file(".gitignore", "*.log\n" if IS_CONTROL else "*.csv\n")
    sync_directories(owner, guest)
    guest.run_edit_call("rates.csv", "old", "new")
    sync_directories(guest, owner)
    return "new\n", owner.read_file("rates.csv")


run_comparison(compute_results)
