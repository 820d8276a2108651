"""A migration continues after a full disk, and all data of 0.1 opens.

A 0.1 checkout has unrecorded prompts. During the first `cdg status` of the new release, the disk
has 256 KiB free (argument `full`), or one fsync fails, each in turn (argument `fsync`). The
fault then ends. --control omits it.
"""

# /// cases
# fsync = { duration_s = 11, needs = ["strace", "0.1"] }
# full = { duration_s = 1, needs = ["strace", "0.1"] }
# ///

import json
import shutil
import subprocess
import sys

from support.case import BINARIES, IS_CONTROL, ROOT, run_check
from support.directories import THREAD, Directory, create_repository

PROMPT = "Round the totals."


def create_old_checkout(prompts):
    checkout, old_binary = create_repository("disk/checkout"), BINARIES["0.1"]
    checkout.run_shell(f"{old_binary} init --thread {THREAD}")
    for prompt in prompts:
        payload = {
            "session_id": "session-1",
            "cwd": str(checkout.root),
            "hook_event_name": "UserPromptSubmit",
            "prompt": prompt,
        }
        checkout.run_shell(f"{old_binary} hook claude", input_text=json.dumps(payload))
    return checkout


def check_promise():
    disk, expected = Directory("disk"), "`cdg log` shows the prompt after the fault has ended"
    disk.root.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", disk.root], check=True)
    for fsync_number in range(1, 200):
        if "full" in sys.argv:
            # Over 1 MiB of events makes 0.1 checkpoint its database, as a long session without a
            # watcher does.
            checkout = create_old_checkout(
                ["first log line\n" * 40_000, "other log line\n" * 40_000, PROMPT]
            )
            (disk.root / "filler").write_bytes(
                bytes(0 if IS_CONTROL else shutil.disk_usage(disk.root).free - (256 << 10))
            )
            checkout.run_shell("cdg status || true; rm ../filler")
        else:
            checkout = create_old_checkout([PROMPT])
            prefix = (
                f"strace -f -b execve -qq -o {ROOT}/trace -e trace=fsync -e "
                f"inject=fsync:error=EIO:when={fsync_number}"
            )
            checkout.run_shell(f"{'' if IS_CONTROL else prefix} cdg status", check=False)
        checkout.run_shell("cdg status", check=False)
        result = checkout.run_shell("cdg log --oneline", check=False)
        if PROMPT not in result.stdout:
            return False, expected, result.stderr.strip()[:110] or "no prompt"
        if IS_CONTROL or "full" in sys.argv or "INJECTED" not in (ROOT / "trace").read_text():
            break
        shutil.rmtree(checkout.root)
    return True, expected, "that"


run_check(check_promise)
