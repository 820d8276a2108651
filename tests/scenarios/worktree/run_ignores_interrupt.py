"""`cdg run` must pass on a SIGINT that a launcher sends to it, also if it has a terminal.

--control starts it without a controlling terminal.
"""

# /// cases
# default = { duration_s = 12, failure = 'got ..interrupted.: False' }
# ///

import pty
import signal
import subprocess

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import create_old_repository

PROGRAM = """
import pathlib, time
try:
    pathlib.Path("../ready").touch()
    time.sleep(60)
except KeyboardInterrupt:
    pathlib.Path("../interrupted").touch()
"""


def compute_results():
    checkout = create_old_repository("shop")
    checkout.run_shell("cdg init --thread shop/task")
    prompt = checkout.run_prompt("Generate the tables", lambda: None)
    _, terminal = pty.openpty()
    session_command = ["setsid"] if IS_CONTROL else ["setsid", "--ctty"]
    process = subprocess.Popen(
        [*session_command, "cdg", "run", "--cause", prompt, "--", "python3", "-c", PROGRAM],
        cwd=checkout.root,
        stdin=terminal,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    assert wait_until((ROOT / "ready").exists), "the command did not start"
    process.send_signal(signal.SIGINT)
    return {"interrupted": True}, {"interrupted": wait_until((ROOT / "interrupted").exists, 10)}


run_comparison(compute_results)
