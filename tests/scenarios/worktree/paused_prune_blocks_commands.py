"""A process that is paused while it deletes or migrates a store must not block the other commands.

strace stops `cdg sync --prune`, or with `migration` the first command in a checkout of 0.1, after
each call that locks a store or renames a part of one. Another command then records a new binary
file. Both must succeed, and every store must stay whole. --control resumes the process before that
command.
"""

# /// cases
# default = { duration_s = 40, needs = ["strace"] }
# migration = { duration_s = 30, needs = ["strace", "0.1"] }
# ///

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from support.case import BINARIES, CDG, IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import create_repository, start_cluster

IS_MIGRATION = "migration" in sys.argv
TRACE_PATH = ROOT / "trace"
SYSTEM_CALLS = "flock,symlink,rename,renameat,renameat2"
STEP_PATTERN = (
    r"^rename.*/threads/[0-9a-f]+(/store)?\", |(record|scan|migration)\.lock>, LOCK_(EX|SH)\)"
    if IS_MIGRATION
    else r"pending-|(store|blobs)(/data)?>, LOCK_EX"
)


def create_checkout(name):
    checkout = create_repository(name)
    program = BINARIES["0.1"] if IS_MIGRATION else CDG
    checkout.run_shell(f"{program} init --thread shop/{name}-first")
    checkout.write_file("kept.bin", b"\xffkept")
    checkout.write_file("pruned.bin", b"\xffpruned")
    if IS_MIGRATION:
        checkout.run_shell(f"{program} status")
    else:
        checkout.run_shell(
            f"cdg sync; rm pruned.bin; git add -A; git commit -qm files; "
            f"cdg init --thread shop/{name}; cdg sync"
        )
    return checkout


def start_command(checkout, *options):
    TRACE_PATH.unlink(missing_ok=True)
    tracer = ["strace", "-y", "-o", TRACE_PATH, "-e", f"trace={SYSTEM_CALLS}", *options]
    arguments = ["status"] if IS_MIGRATION else ["sync", "--prune"]
    return subprocess.Popen([*tracer, CDG, *arguments], cwd=checkout.root)


def list_steps():
    """Return the name and the ordinal of each call after which the command is stopped."""
    assert start_command(create_checkout("traced")).wait() == 0
    counts, steps = {}, []
    for line in TRACE_PATH.read_text().splitlines():
        name = line.partition("(")[0]
        counts[name] = counts.get(name, 0) + 1
        if re.search(STEP_PATTERN, line):
            steps.append((name, counts[name]))
    assert len(steps) >= 4, steps
    return steps


def run_beside_pause(name, ordinal):
    checkout = create_checkout(f"{name}-{ordinal}")
    tracer = start_command(checkout, "-e", f"inject={name}:signal=SIGSTOP:when={ordinal}")
    assert wait_until(lambda: TRACE_PATH.exists() and "stopped by" in TRACE_PATH.read_text())
    process_id = int(Path(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read_text())
    if IS_CONTROL:
        os.kill(process_id, signal.SIGCONT)
        tracer.wait()
    checkout.write_file("new.bin", b"\xffnew")
    status = checkout.run_shell("timeout 20 cdg add new.bin", check=False).returncode
    if not IS_CONTROL:
        os.kill(process_id, signal.SIGCONT)
    statuses = [status, tracer.wait()]
    checkout.run_shell(
        "for path in kept.bin new.bin; do cdg show HEAD:$path | cmp - $path; done; cdg sync --prune"
    )
    leftovers = [path.name for path in (checkout.root / ".git/cdg").glob("pending-*")]
    return statuses, leftovers, len(list((checkout.root / ".git/cdg/stores").iterdir()))


def compute_results():
    start_cluster()
    results = {step: run_beside_pause(*step) for step in list_steps()}
    return dict.fromkeys(results, ([0, 0], [], 1)), results


run_comparison(compute_results)
