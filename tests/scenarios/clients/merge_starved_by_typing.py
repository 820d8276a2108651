"""A write that loses a race is built again, and the write lease lets it end.

The trigger is a second process that saves one keystroke every 200 ms in an unrelated file of
`main`, during a `merge_branch` that takes longer than the lease's 1.5 s. With --control it types
on another branch.
"""

import os
import random
import shutil
import threading
import time

from support.case import IS_CONTROL, ROOT, run_check
from support.stores import get_outcome, open_replica

LINE_COUNT, EDIT_COUNT, LINE_LENGTH = 10_000, 5_000, 33
MIN_MERGE_TIME_S, MAX_FILE_COUNT = 2.5, 1280
generator = random.Random(1)


def create_line():
    return f"{generator.getrandbits(128):032x}\n"


def add_diverged_file(replica, path):
    replica.create_file(path, "".join(create_line() for _ in range(LINE_COUNT)), branch="base")
    for branch in ("main", "subagent"):
        replica.merge_branch("base", into=branch)
        replica.edit_file(
            path,
            [
                (generator.randrange(LINE_COUNT) * LINE_LENGTH, LINE_LENGTH, create_line())
                for _ in range(EDIT_COUNT)
            ],
            branch=branch,
        )


def measure_merge_time():
    shutil.copytree(ROOT / "store", ROOT / "copy")
    with open_replica("copy") as replica:
        start_time = time.monotonic()
        replica.merge_branch("subagent")
        duration_s = time.monotonic() - start_time
    shutil.rmtree(ROOT / "copy")
    return duration_s


def check_promise():
    os.sched_setaffinity(
        0, generator.sample(sorted(os.sched_getaffinity(0)), min(2, len(os.sched_getaffinity(0))))
    )
    with open_replica("store") as replica:
        replica.create_file("typing.txt", "")
        for branch in ("base", "subagent", "other"):
            replica.create_branch(branch, switch=False)
    file_count, merge_time_s = 0, 0
    while merge_time_s < MIN_MERGE_TIME_S and file_count < MAX_FILE_COUNT:
        with open_replica("store") as replica:
            for _ in range(max(file_count, 40)):
                file_count += 1
                add_diverged_file(replica, f"file-{file_count}.txt")
        merge_time_s = measure_merge_time()
    merger, typist, latencies = open_replica("store"), open_replica("store"), []
    merge = threading.Thread(
        target=get_outcome, args=(merger.merge_branch, "subagent"), daemon=True
    )
    start_time, timeout_s = time.monotonic(), 10 * merge_time_s
    merge.start()
    while merge.is_alive() and time.monotonic() < start_time + timeout_s:
        save_time = time.monotonic()
        typist.edit_file("typing.txt", [(0, 0, "k")], branch="other" if IS_CONTROL else "main")
        latencies.append(time.monotonic() - save_time)
        time.sleep(0.2)
    got = (
        f"{'no response' if merge.is_alive() else 'a response'} after "
        f"{time.monotonic() - start_time:.0f} s, and "
        f"{sum(latency > 1 for latency in latencies)} keystrokes delayed over 1 s"
    )
    return (
        not merge.is_alive(),
        f"a merge of {file_count} files that takes {merge_time_s:.1f} s alone to end within "
        f"{timeout_s:.0f} s",
        got,
    )


run_check(check_promise)
