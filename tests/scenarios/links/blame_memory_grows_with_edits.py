"""The memory of `cdg blame FILE` must not be the product of the file's lines and its edits.

An agent adds 300 lines to a file of 10,000 lines (360 KB), each by its own call. With --control,
one call adds them all.
"""

# /// cases
# default = { duration_s = 40, failure = 'got \d{3,} MiB' }
# ///

import os
import subprocess

from support.case import CDG, IS_CONTROL, run_check
from support.conversations import Checkout, Session

LINE_COUNT, EDIT_COUNT, MAX_PEAK_MIB = 10_000, 300, 250


def check_behavior():
    lines = [f"value_{index} = compute({index}, 'item')\n" for index in range(LINE_COUNT)]
    checkout = Checkout("shop", {"app.py": "".join(lines)})
    checkout.run_json("init", "--thread", "shop/task")
    session = Session(checkout)
    session.submit_prompt("Add the checks")
    additions = [f"check_{index} = verify({index})\n" for index in range(EDIT_COUNT)]
    for index, text in enumerate(["".join(additions)] if IS_CONTROL else additions):
        line = lines[index * (LINE_COUNT // EDIT_COUNT)]
        session.run_edit("app.py", line, line + text)
    session.end_turn()
    checkout.run_json("status")
    process = subprocess.Popen(
        [CDG, "blame", "app.py"],
        cwd=checkout.root,
        env=checkout.variables,
        stdout=subprocess.DEVNULL,
    )
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"cdg blame ended with the wait status {status}"
    peak_mib = usage.ru_maxrss // 1024
    return peak_mib <= MAX_PEAK_MIB, f"a peak of at most {MAX_PEAK_MIB} MiB", f"{peak_mib} MiB"


run_check(check_behavior)
