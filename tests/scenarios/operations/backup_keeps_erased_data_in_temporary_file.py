"""No erased data may outlive its pruned generation, also if an earlier `cdg backup` was
interrupted by Ctrl-C.

--control does not interrupt any backup.
"""

import os
import re
import shutil
import signal
import time
from pathlib import Path

from support.case import IS_CONTROL, ROOT, list_files_containing, require_trigger, run_comparison
from support.local_cluster import Cluster

THREAD_COUNT = 60
SECRET = "made-up-password-4711"


def measure():
    cluster = Cluster(shard_count=64)
    threads = [f"web/task-{index}" for index in range(THREAD_COUNT)]
    for thread in threads:
        cluster.write_messages(thread, [SECRET])
    backup = ROOT / "backup"
    # SIGINT arrives once the run has begun to store pages. It is repeated until it lands inside the
    # write of a page.
    for attempt_count in range(1, 1 if IS_CONTROL else 41):
        shutil.rmtree(backup, ignore_errors=True)
        process = cluster.start_command(
            "backup", backup, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
        )
        while process.poll() is None and not (backup / "unfinished.jsonl").exists():
            time.sleep(0.001)
        process.send_signal(signal.SIGINT)
        process.communicate()
        if any(
            not re.fullmatch("[0-9a-f]{64}", Path(path).name)
            for path in list_files_containing(backup, SECRET)
        ):
            print(f"interruption {attempt_count} landed inside the write of a page")
            break
    cluster.run_command("backup", backup, "--keep", 1)
    require_trigger(
        list_files_containing(backup, SECRET), "the complete backup does not show the text"
    )
    for thread in threads:
        cluster.run_command("threads", "delete", thread, "--yes")
    for _ in range(2):
        cluster.run_command("backup", backup, "--keep", 1)
    return {"files_with_erased_text": []}, {
        "files_with_erased_text": [
            os.path.relpath(path, backup) for path in list_files_containing(backup, SECRET)
        ]
    }


run_comparison(measure)
