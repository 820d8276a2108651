"""A power loss after `cdg sync` deletes no acknowledged text.

An agent creates a file, a teammate adds a line, and cdg writes and fsyncs the merged file. Then
the power fails. The file is intact after the restart. With --control, all writes are flushed
before the power loss.
"""

# /// cases
# default = { duration_s = 2, needs = ["loop devices"] }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import create_shared_checkouts, start_cluster, sync_directories
from support.disks import Disk


def check_promise():
    start_cluster()
    disk = Disk()
    owner, guest = create_shared_checkouts(guest_path="disk/guest")
    disk.flush_writes()
    guest.send_hook("UserPromptSubmit", prompt="Add the report module.")
    guest.run_write_call(
        "report.py", "".join(f"total_{index} = add({index})\n" for index in range(30))
    )
    sync_directories(guest, owner)
    expected_text = owner.read_file("report.py") + "print(total_0)\n"
    owner.write_file("report.py", expected_text)
    sync_directories(owner, guest)
    if IS_CONTROL:
        disk.flush_writes()
    disk.simulate_power_loss()
    assert guest.read_file("report.py") == expected_text, (
        "the file that cdg wrote did not survive the power loss"
    )
    sync_directories(guest, owner)
    texts = [directory.read_file("report.py") or "" for directory in (owner, guest)]
    return (
        texts == [expected_text] * 2,
        "31 lines in report.py in both checkouts",
        f"{[len(text.splitlines()) for text in texts]} lines",
    )


run_check(check_promise)
