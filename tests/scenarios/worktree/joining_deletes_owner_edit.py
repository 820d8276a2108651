"""Joining a thread with an uncommitted edit that the owner also made must not delete the owner's
other edit.
"""

from support.case import IS_CONTROL, run_check
from support.directories import (
    THREAD,
    clone_repository,
    create_repository,
    start_cluster,
    sync_directories,
)

OWNER_LINE = "check_permission(user)\n"


def check_owner_line():
    start_cluster()
    owner = create_repository("owner")
    guest = clone_repository(owner, "guest")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    if IS_CONTROL:
        guest.run_shell(f"cdg clone {THREAD} .")
    for directory in (owner, guest):
        directory.replace_text("app.py", "compute(20)", "fixed_rate(20)")
    owner.replace_text("app.py", "value_5 =", OWNER_LINE + "value_5 =")
    sync_directories(owner)
    if not IS_CONTROL:
        guest.run_shell(f"cdg clone {THREAD} .")
    sync_directories(guest, owner)
    has_line, status = OWNER_LINE in owner.read_file("app.py"), owner.read_json("cdg status")
    return (
        has_line,
        "the owner keeps its line",
        f"has_line={has_line}, conflicts={status['conflicted_paths']}, "
        f"warnings={status['warnings']}",
    )


run_check(check_owner_line)
