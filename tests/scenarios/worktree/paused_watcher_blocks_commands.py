"""A paused watcher must not block reads and syncs of the other processes on its store.

The first argument is the command. With `holder` after it, a paused process of another program
holds the lock.
"""

# /// cases
# "blame holder" = { duration_s = 4, needs = ["flock"] }
# blame = { duration_s = 6 }
# sync = { duration_s = 6 }
# "sync holder" = { duration_s = 4, needs = ["flock"] }
# ///

import os
import signal
import sys
import time

from support.case import IS_CONTROL, run_check
from support.directories import SOURCE_TEXT, THREAD, create_repository, start_cluster
from support.lock_holder import pause_lock_holder

VARIANT = sys.argv[1]
TIMEOUT_S = 20


def holds_record_lock(process_id):
    for descriptor in os.listdir(f"/proc/{process_id}/fd"):
        if os.readlink(f"/proc/{process_id}/fd/{descriptor}").endswith("record.lock"):
            with open(f"/proc/{process_id}/fdinfo/{descriptor}") as details:
                return "FLOCK" in details.read()
    return False


def pause_watcher(checkout):
    watcher = checkout.start_watcher()
    for attempt_index in range(10_000):
        if attempt_index % 30 == 0 and not IS_CONTROL:
            checkout.write_file("app.py", f"{SOURCE_TEXT}COUNT = {attempt_index}\n")
        watcher.send_signal(signal.SIGSTOP)
        os.waitpid(watcher.pid, os.WUNTRACED)
        if holds_record_lock(watcher.pid) != IS_CONTROL:
            break
        watcher.send_signal(signal.SIGCONT)
        time.sleep(0.002)
    else:
        raise RuntimeError("no pause found the watcher with record.lock")


def check_command():
    start_cluster()
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    (pause_lock_holder if "holder" in sys.argv else pause_watcher)(checkout)
    command = {"sync": "cdg sync --timeout 3", "blame": "cdg blame app.py:1:1"}[VARIANT]
    exit_status = checkout.run_shell(f"timeout {TIMEOUT_S} {command}", check=False).returncode
    return (
        exit_status == 0,
        f"{command} succeeds",
        f"no answer in {TIMEOUT_S} s" if exit_status == 124 else f"exit status {exit_status}",
    )


run_check(check_command)
