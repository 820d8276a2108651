"""A save that a power loss interrupts takes effect once.

An agent adds a line and revises it. A watcher records and uploads both edits, and the power
fails during the store's fsync, which is slowed so that the moment is reproducible. The files on
disk are durable. After the restart, the line is edited in the `same` checkout or by a
`teammate`. With --control, the watcher is only killed at that moment.
"""

# /// cases
# same = { duration_s = 11, needs = ["strace", "loop devices"] }
# ///

import signal
import subprocess
import sys
import time

from support.case import IS_CONTROL, ROOT, run_check, wait_until
from support.cluster_commands import start_process
from support.directories import (
    SOURCE_TEXT,
    create_shared_checkouts,
    start_cluster,
    sync_directories,
)
from support.disks import Disk
from support.holds import list_held_paths


def check_promise():
    start_cluster()
    disk = Disk()
    owner, guest = create_shared_checkouts(guest_path="disk/guest")
    watcher = start_process(
        ["watch"], cwd=guest.root, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    time.sleep(2)
    watcher.send_signal(signal.SIGSTOP)
    guest.send_hook("UserPromptSubmit", prompt="Print the first value.")
    guest.run_write_call("app.py", SOURCE_TEXT + "print(value_1)\n")
    guest.run_write_call("app.py", SOURCE_TEXT + "print(round(value_1))\n")
    disk.flush_writes()
    injection = f"-e trace=fdatasync -e inject=fdatasync:delay_enter=6s -p {watcher.pid}"
    tracer = subprocess.Popen(
        f"timeout 60 strace -f -qq -o {ROOT}/trace {injection}".split(), stderr=subprocess.DEVNULL
    )
    time.sleep(1)
    watcher.send_signal(signal.SIGCONT)
    wait_until(lambda: "round" in owner.run_shell("cdg sync; cat app.py").stdout, 4)
    watcher.kill()
    tracer.wait()
    watcher.wait()
    if not IS_CONTROL:
        disk.simulate_power_loss()
    editor = owner if "teammate" in sys.argv else guest
    if "round" not in editor.read_file("app.py"):
        sync_directories(guest, owner)
    editor.replace_text("app.py", "print(", "show(")
    sync_directories(editor)
    # The first scan after the restart holds the replacement of a word.
    if list_held_paths(editor):
        editor.run_shell("cdg resolve app.py")
    sync_directories(guest, owner, guest, owner)
    added_lines = owner.read_file("app.py").splitlines()[30:]
    return added_lines == ["show(round(value_1))"], "['show(round(value_1))']", added_lines


run_check(check_promise)
