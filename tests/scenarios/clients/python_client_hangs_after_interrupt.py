"""A Python `Replica` answers the next call after a `KeyboardInterrupt` at any point of a call.

A timer raises it as Ctrl-C does, at a random time of each of many calls. The window is a few
microseconds long. With --control, the timer's handler raises nothing.
"""

# /// cases
# default = { duration_s = 20, failure = 'got .no answer after interrupt', intermittent = true }
# ///

import os
import sys
from pathlib import Path

from support.case import CDG, IS_CONTROL, ROOT, run_checked, run_comparison

SOURCE_DIRECTORY = Path(__file__).resolve().parents[3] / "clients/python/src"
PROGRAM = """
import os, random, signal, sys, threading, time
from cdg_client import Replica

MAX_CALL_COUNT, MAX_DURATION_S, STALL_TIMEOUT_S = 20_000, 15, 10
store, executable, mode = sys.argv[1:]
replica = Replica(store, "project/thread", executable=executable)
is_armed, interrupt_count, start_time = False, 0, time.monotonic()
progress_time = start_time

def handle_timer(*_):
    global is_armed
    if is_armed and mode == "trigger":
        is_armed = False
        raise KeyboardInterrupt

def report_stall():
    while time.monotonic() - progress_time < STALL_TIMEOUT_S:
        time.sleep(0.5)
    print(f"no answer after interrupt {interrupt_count}", flush=True)
    os._exit(0)

signal.signal(signal.SIGALRM, handle_timer)
threading.Thread(target=report_stall, daemon=True).start()
for _ in range(MAX_CALL_COUNT):
    try:
        is_armed = True
        signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, 1e-4))
        replica.get_status()
        is_armed = False
    except KeyboardInterrupt:
        interrupt_count += 1
    except RuntimeError:  # An interrupted wait can also fail to release its lock.
        is_armed, interrupt_count = False, interrupt_count + 1
    replica.get_status()
    progress_time = time.monotonic()
    if progress_time - start_time > MAX_DURATION_S:
        break
replica.close()
print("every call was answered")
"""


def compute_results():
    variables = os.environ | {"PYTHONPATH": str(SOURCE_DIRECTORY), "PYTHONDONTWRITEBYTECODE": "1"}
    mode = "control" if IS_CONTROL else "trigger"
    output = run_checked(
        sys.executable, "-c", PROGRAM, ROOT / "store", CDG, mode, env=variables, timeout=60
    )
    return "every call was answered", output.strip()


run_comparison(compute_results)
