"""Wherever a cdg process is paused, other commands must succeed and lose nothing.

The argument selects the paused process. In each round it is stopped at a random point at which it
holds a lock of the next kind. With `group`, its git processes are stopped too, as by Ctrl-Z. It
must not run during the commands, and must succeed afterwards. --control resumes it before them.
"""

# /// cases
# hook = { duration_s = 30 }
# init = { duration_s = 30 }
# merge = { duration_s = 30 }
# sync = { duration_s = 30 }
# "sync group" = { duration_s = 30 }
# watch = { duration_s = 30 }
# ///

import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_shared_checkouts, sync_directories

VARIANT = sys.argv[1]
ROUND_COUNT = 12
LOCK_KINDS = {
    "hook": ["scan.lock", "sqlite", "capture.lock"],
    "init": ["setup.lock", "record.lock", "sqlite"],
}.get(VARIANT, ["record.lock", "scan.lock", "sqlite", "scan.lock", "capture.lock"])
ARGUMENTS = {
    "hook": ["hook", "claude"],
    "init": ["init", "--thread", THREAD],
    "merge": ["merge", "fork"],
}.get(VARIANT, [VARIANT])
# Each records an edit. They also read, write files, or create a directory.
COMMANDS = [
    "cdg diff | grep -q {line}; cdg sync",
    "cdg blame app.py:1:1; cdg merge fork; cdg status",
    "cdg fork ../{line}; grep -q {line} ../{line}/app.py",
    f"cdg init --thread {THREAD}; cdg export git -b {{line}}",
]


def list_locked_paths(process_id):
    for link in Path(f"/proc/{process_id}/fd").iterdir():
        if " WRITE " in Path(f"/proc/{process_id}/fdinfo/{link.name}").read_text():
            yield link.readlink().name


def count_context_switches(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return [line for line in lines if "ctxt_switches" in line]


def send_signal(process, number):
    (os.killpg if "group" in sys.argv else os.kill)(process.pid, number)


def start_process(checkout):
    payload = {"session_id": "paused", "cwd": str(checkout.root), "hook_event_name": "Stop"}
    process = subprocess.Popen(
        ["cdg", *ARGUMENTS],
        cwd=checkout.root,
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        process_group=0,
    )
    process.stdin.write(json.dumps(payload).encode())
    process.stdin.close()
    return process


def pause_with_lock(process, checkout, lock_kind, lines):
    """Return a stopped process that holds the lock. A new one replaces one that has ended."""
    edit_time = 0
    while True:
        if process is None or process.poll() is not None:
            assert process is None or process.returncode == 0, f"{process.args} has failed"
            process, edit_time = start_process(checkout), 0
        if time.monotonic() > edit_time:
            lines.append(f"pending_{len(lines)}")
            with open(checkout.root / "pending.txt", "a") as file:
                file.write(f"{lines[-1]}\n")
            edit_time = time.monotonic() + 0.2
        time.sleep(random.uniform(0, 0.004))
        # The parent stops first: if its child stopped between vfork and exec, it never would.
        os.kill(process.pid, signal.SIGSTOP)
        status = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        if status.si_code == os.CLD_STOPPED:
            send_signal(process, signal.SIGSTOP)
            if any(lock_kind in name for name in list_locked_paths(process.pid)):
                return process
            send_signal(process, signal.SIGCONT)


def compute_results():
    owner, guest = create_shared_checkouts({"pending.txt": "", "remote.txt": "", "fork.txt": ""})
    fork, process, pending_lines = create_fork(owner, "fork"), None, []
    lines = [f"line_{index}" for index in range(ROUND_COUNT)]
    for index, line in enumerate(lines):
        fork.run_shell(f"echo {line} >> fork.txt")
        guest.run_shell(f"echo {line} >> remote.txt; cdg sync")
        process = pause_with_lock(
            process, owner, LOCK_KINDS[index % len(LOCK_KINDS)], pending_lines
        )
        if IS_CONTROL:
            send_signal(process, signal.SIGCONT)
        owner.run_shell_call(f"echo {line} >> app.py")
        switch_counts = IS_CONTROL or count_context_switches(process)
        output = owner.run_shell(COMMANDS[index % len(COMMANDS)].format(line=line)).stderr
        assert "paused" not in output, output
        if not IS_CONTROL:
            assert count_context_switches(process) == switch_counts, "the paused process has run"
            send_signal(process, signal.SIGCONT)
    if VARIANT != "watch":
        assert process.wait() == 0
    owner.run_shell("cdg merge fork")
    sync_directories(owner, guest)
    expected = {
        "app.py": lines,
        "fork.txt": lines,
        "remote.txt": lines,
        "pending.txt": pending_lines,
    }
    return [expected] * 2, [
        {
            path: [line for line in checkout.read_file(path).splitlines() if " " not in line]
            for path in expected
        }
        for checkout in (owner, guest)
    ]


run_comparison(compute_results)
