"""After the upgrade from 0.3, hooks must record every event, and omit private input.

The user stops the watcher, as step 3 says. One more hook of 0.3 starts another before the
binary is replaced. --control omits that hook.
"""

# /// cases
# default = { duration_s = 15, needs = ["0.3"] }
# ///

import os
import signal
import time
from pathlib import Path

from support import user_checkouts
from support.case import BINARIES, IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.releases import select_release


def compute_results():
    cluster = Cluster()
    select_release("0.3")
    files = {"a.txt": "a\n", ".gitignore": "*.key\n", "setup": 'echo "$1" > private.key\n'}
    checkout = user_checkouts.UserCheckout("alice", cluster.variables, files)
    checkout.run_cdg("enable", "--project", "web")
    checkout.send_hook("UserPromptSubmit", prompt="First")
    time.sleep(2)
    # The PID namespace has only the processes of this case.
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        if path.read_bytes().startswith(BINARIES["0.3"].encode() + b"\0watch\0"):
            os.kill(int(path.parent.name), signal.SIGTERM)
    time.sleep(1)
    if not IS_CONTROL:
        checkout.send_hook("Stop")
    select_release("current")
    time.sleep(1)
    checkout.run_cdg("enable", "--project", "web")
    for index in range(20):
        checkout.send_hook("UserPromptSubmit", prompt=f"Prompt {index}.")
        checkout.run_shell_call(f"echo line{index} >> a.txt")
        checkout.run_shell_call(f"sh setup privatevalue{index}")
        checkout.send_hook("Stop")
    checkout.run_cdg("sync")
    log = checkout.run_cdg("log", "--all", "--oneline", "-n", 999).stdout
    actual = {
        "failed_hooks": checkout.run_cdg("status").stdout.count("hook failed"),
        "lost_prompts": sum(f"Prompt {index}." not in log for index in range(20)),
        "lost_commands": sum(f"echo line{index} " not in log for index in range(20)),
        "private_inputs": log.count("privatevalue"),
        "unlinked_edits": log.count("Changed on disk"),
    }
    return dict.fromkeys(actual, 0), actual


run_comparison(compute_results)
