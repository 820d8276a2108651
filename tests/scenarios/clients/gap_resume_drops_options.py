"""After `NotificationGapError`, `subscribe(since=error.since)` resumes the subscription.

The subscription has `branch` and `unit`. The trigger is a gap, for which the queue is small.
--control has no gap.
"""

from support.case import IS_CONTROL, run_check
from support.stores import open_replica

from cdg_client import NotificationGapError


def check_promise():
    with open_replica(
        "store", max_notification_bytes=(16 << 20) if IS_CONTROL else 1000
    ) as replica:
        replica.create_file("a.txt", "é:")
        replica.create_branch("feature", switch=False)
        replica.subscribe(branch="feature", unit="utf8")
        mirror = "é:".encode()
        for index in range(20):
            replica.edit_file("a.txt", [(2 + index, 0, str(index % 10))], branch="feature")
        while True:
            try:
                change = replica.wait_for_change(timeout_s=1)
            except NotificationGapError as error:
                replica.subscribe(since=error.since)
                continue
            except TimeoutError:
                break
            for offset, delete_count, text in (
                splice for file in change["files"] for splice in file["splices"]
            ):
                mirror = mirror[:offset] + text.encode() + mirror[offset + delete_count :]
        expected = replica.read_file("a.txt", branch="feature")["text"].encode()
    return mirror == expected, f"the mirror of `feature` to be {expected}", mirror


run_check(check_promise)
