"""An incoming edit of a held line must not be mixed into the file without a conflict.

A directory changes the received line `rate = 7` to `rate = 8` with `sed`, which is held. Another
directory changes it to `rate = 9`. That edit arrives by `cdg merge`, or with `sync` by `cdg sync`.
With --control, an `Edit` call makes the first change, so it is not held.
"""

# /// cases
# default = { duration_s = 2, failure = 'got lines \[.rate = (89|98).\].*reported: False' }
# sync = { duration_s = 3, failure = 'got lines \[.rate = (89|98).\].*reported: False' }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.directories import (
    THREAD,
    create_fork,
    create_repository,
    create_shared_checkouts,
    sync_directories,
)


def check_overlap():
    is_sync = "sync" in sys.argv
    if is_sync:
        sender, receiver = create_shared_checkouts()
    else:
        receiver = create_repository("checkout")
        receiver.run_shell(f"cdg init --thread {THREAD}")
        sender = create_fork(receiver, "fork")

    def receive_edits():
        if is_sync:
            sync_directories(sender)
        return receiver.run_shell("cdg sync" if is_sync else "cdg merge fork", check=False)

    sender.run_edit_call("app.py", "value_9 =", "rate = 7\nvalue_9 =")
    assert receive_edits().returncode == 0
    if IS_CONTROL:
        receiver.run_edit_call("app.py", "rate = 7", "rate = 8")
    else:
        receiver.run_shell("sed -i 's/rate = 7/rate = 8/' app.py")
    receiver.run_shell("cdg status")
    sender.run_edit_call("app.py", "rate = 7", "rate = 9")
    result = receive_edits()
    output = result.stdout + result.stderr + receiver.run_shell("cdg conflicts", check=False).stdout
    lines = [line for line in receiver.read_file("app.py").splitlines() if "rate" in line]
    is_reported = "conflict" in output.lower().replace("cdg conflicts", "")
    return (
        is_reported or lines in (["rate = 8"], ["rate = 9"]),
        "a conflict, or a line that one side wrote",
        f"lines {lines}, exit status {result.returncode}, conflict reported: {is_reported}",
    )


run_check(check_overlap)
