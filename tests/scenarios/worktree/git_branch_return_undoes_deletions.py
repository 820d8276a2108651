"""Returning to a git branch must not undo a guest's acknowledged deletions."""

from support.case import IS_CONTROL, run_check
from support.directories import create_shared_checkouts, sync_directories

DEBUG_LINE = "log_request_headers(request)\n"


def check_guest_deletions():
    owner, guest = create_shared_checkouts()
    owner.run_shell("git switch -qc experiment; cdg sync")
    guest.replace_text("app.py", "value_3 =", DEBUG_LINE + "value_3 =")
    guest.write_file("replay.py", "replay_last_request()\n")
    sync_directories(guest, owner)
    if not IS_CONTROL:
        owner.run_shell("cdg merge main")
    guest.replace_text("app.py", DEBUG_LINE, "")
    guest.run_shell("rm replay.py")
    sync_directories(guest, owner)
    owner.run_shell("git switch -q main; cdg sync")
    has_line = DEBUG_LINE in owner.run_shell("cdg show main:app.py").stdout
    has_file = owner.run_shell("cdg show main:replay.py", check=False).returncode == 0
    conflicted_paths = owner.read_json("cdg status")["conflicted_paths"]
    is_correct = not (has_line or has_file) or bool(conflicted_paths)
    return (
        is_correct,
        "branch main lacks the line and replay.py, or has conflicts",
        f"has_line={has_line}, has_file={has_file}, conflicts={conflicted_paths}",
    )


run_check(check_guest_deletions)
