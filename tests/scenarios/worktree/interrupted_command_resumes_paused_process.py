"""A paused process stays paused when the command that waits for its lock is interrupted.

The paused `cdg status` holds a lock while its git waits for a file. The second command gets the
signal in the argument, a third one takes the lock over, and the first then succeeds too.
--control sends no signal.
"""

# /// cases
# SIGTERM = { duration_s = 4 }
# SIGKILL = { duration_s = 4 }
# ///

import os
import shutil
import signal
import sys
from pathlib import Path

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.cluster_commands import start_process
from support.directories import create_repository

GIT_WRAPPER = f"""#!/bin/sh
if grep -qs 'FLOCK.*WRITE' /proc/$PPID/fdinfo/*; then
    touch {ROOT}/locked
    until [ -e {ROOT}/released ]; do sleep 0.01; done
fi
exec {shutil.which("git")} "$@"
"""


def is_stopped(process):
    return "State:\tT" in Path(f"/proc/{process.pid}/status").read_text()


def compute_results():
    checkout = create_repository("shop")
    checkout.run_shell(
        "cdg init --thread shop/task; echo 1 > new.txt; git add -A; git commit -qm new"
    )
    wrapper = ROOT / "wrappers/git"
    wrapper.parent.mkdir()
    wrapper.write_text(GIT_WRAPPER)
    wrapper.chmod(0o755)
    variables = {"PATH": f"{wrapper.parent}:{os.environ['PATH']}"}
    holder = start_process(["status"], variables, cwd=checkout.root)
    assert wait_until((ROOT / "locked").exists), "git did not run under a lock"
    holder.send_signal(signal.SIGSTOP)
    assert wait_until(lambda: is_stopped(holder))
    command = start_process(["diff"], cwd=checkout.root, process_group=0)
    assert wait_until(lambda: len(os.listdir(f"/proc/{command.pid}/task")) > 1)
    if not IS_CONTROL:
        os.killpg(command.pid, signal.Signals[sys.argv[1]])
    command.wait(60)
    has_edit = "+1" in checkout.run_shell("cdg diff").stdout
    was_stopped = is_stopped(holder)
    (ROOT / "released").touch()
    holder.send_signal(signal.SIGCONT)
    return [True, True, 0], [has_edit, was_stopped, holder.wait(60)]


run_comparison(compute_results)
