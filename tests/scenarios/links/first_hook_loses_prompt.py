"""In an enabled repository, the first hook of a conversation meets a fault. It must return soon,
and its prompt must survive.

`paused`: `cdg init` is stopped, as by Ctrl-Z, while it imports. --control resumes it before the
hook. `damaged`: The header of capture.sqlite is damaged, and the file is deleted afterwards, as
docs/capture.md advises. --control sends the prompt in the earlier conversation, with the same
damage.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from support import local_cluster
from support.case import IS_CONTROL, ROOT, require_trigger, run_check
from support.conversations import Checkout, Session

PROMPT = "Explain the tax rate"


def check_case():
    is_paused = sys.argv[1] == "paused"
    checkout = Checkout(
        "shop",
        {
            f"module{index % 50}/file{index}.py": f"VALUE = {index}\n"
            for index in range(3000 if is_paused else 1)
        },
    )
    checkout.enable_recording()
    checkout.run_cdg("enable", "--project", "shop", "--idle-timeout", 1)
    session = Session(checkout)
    session.submit_prompt("List the modules")
    session.end_session()
    time.sleep(4)  # The watcher has exited.
    if is_paused:
        process = local_cluster.start_process(
            ["init", "--thread", "shop/named"],
            checkout.environment,
            cwd=checkout.root,
            stdout=subprocess.DEVNULL,
        )
        inode, deadline = (
            (checkout.root / ".git/cdg/setup.lock").stat().st_ino,
            time.monotonic() + 10,
        )
        while not any(
            f" {process.pid} " in line and f":{inode} " in line
            for line in Path("/proc/locks").read_text().splitlines()
        ):
            require_trigger(time.monotonic() < deadline, "`cdg init` has not taken setup.lock")
        process.send_signal(signal.SIGSTOP)
        if IS_CONTROL:
            process.send_signal(signal.SIGCONT)
            process.wait(60)
    else:
        (database,) = checkout.root.glob(".git/cdg/**/capture.sqlite")
        checkout.run_process(["sqlite3", database, "PRAGMA wal_checkpoint(TRUNCATE)"])
        with open(database, "r+b") as file:
            file.write(bytes(512))
    start_time = time.monotonic()
    result = (session if IS_CONTROL and not is_paused else Session(checkout)).submit_prompt(
        PROMPT, check=False
    )
    duration_s = time.monotonic() - start_time
    if is_paused:
        process.send_signal(signal.SIGCONT)
        process.wait(60)
    else:
        time.sleep(3)
        for path in database.parent.glob("capture.sqlite*"):
            path.unlink()
    match_count = len(checkout.run_cdg("log", "--all", "--grep", PROMPT)["messages"])
    actual = (
        f"{duration_s:.1f} s, exit {result.returncode}, {match_count} recorded prompts, "
        f"stderr={result.stderr.replace(str(ROOT), '')!r}"
    )
    return duration_s < 5 and match_count == 1, "under 5 s and 1 recorded prompt", actual


run_check(check_case)
