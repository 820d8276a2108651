"""A write that is retried with its `request_id` takes effect once.

The store is on ext4 in an image. A power loss is simulated by shutting that file system down
without a journal flush while edits are saved. The unanswered edit is then retried. The trigger
is live sync; --control omits `connect`.
"""

# /// cases
# default = { duration_s = 6, needs = ["loop devices"] }
# ///

import fcntl
import itertools
import os
import random
import struct
import subprocess
import threading

from support.case import IS_CONTROL, ROOT, run_check, wait_until
from support.local_cluster import Cluster
from support.stores import get_outcome, mount_file_system, open_replica

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
ROUND_COUNT = 10


def shut_down_file_system(mount_point):
    descriptor = os.open(mount_point, os.O_RDONLY)
    assert os.fstat(descriptor).st_dev != ROOT.stat().st_dev, (
        f"{mount_point} is not the mounted image"
    )
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def insert_line(replica, number):
    return replica.edit_file("a.txt", [(0, 0, f"line-{number}\n")], request_id=f"request-{number}")


def check_promise():
    cluster, image_path, numbers = Cluster(node_count=1), ROOT / "disk.img", itertools.count()
    subprocess.run(["mkfs.ext4", "-q", image_path, "64M"], check=True, capture_output=True)
    disk = mount_file_system(ROOT / "disk", "-o", "loop", image_path)
    with open_replica("disk/store", cluster) as replica:
        replica.create_file("a.txt", "")
    for _ in range(ROUND_COUNT):
        replica = open_replica("disk/store", cluster)
        replica.sync()
        if not IS_CONTROL:
            replica.connect()
        power_loss = threading.Timer(random.uniform(0.2, 0.4), shut_down_file_system, [disk])
        power_loss.start()
        failed_number = next(
            number
            for number in itertools.islice(numbers, 100_000)
            if isinstance(get_outcome(insert_line, replica, number), Exception)
        )
        power_loss.join()
        get_outcome(replica.disconnect)
        get_outcome(replica.close)
        assert wait_until(
            lambda: subprocess.run(["umount", disk], capture_output=True).returncode == 0
        ), "the image is still busy"
        subprocess.run(["mount", "-o", "loop", image_path, disk], check=True)
        with open_replica("disk/store", cluster) as replica:
            replica.sync()
            insert_line(replica, failed_number)
            replica.sync()
            copy_count = replica.read_file("a.txt")["text"].split().count(f"line-{failed_number}")
        if copy_count != 1:
            break
    return copy_count == 1, "1 copy of the retried line", f"{copy_count} of line-{failed_number}"


run_check(check_promise)
