"""A hook must find a changed file that the watcher has failed to read.

The watcher has four free descriptors, as it does when the worktrees of a repository have filled its
open file limit. A shell call then changes a file. With --control, it has 100.
"""

# /// cases
# default = { duration_s = 6, failure = 'got author=joelle certainty=unknown' }
# ///

import os
import resource
import subprocess
import time

from support.case import CDG, IS_CONTROL, run_check, wait_until
from support.conversations import Checkout, Session, has_prompt, summarize_blame

PATH, PROMPT = "services/billing/src/main/tax.py", "Regenerate the rates"
FREE_DESCRIPTOR_COUNT = 100 if IS_CONTROL else 4


def check_behavior():
    files = {PATH: "RATE = 7\n", "generate.sh": f"echo 'RATE = 19' > {PATH}\n"}
    checkout = Checkout("shop", files)
    checkout.run_json("init", "--thread", "shop/task")
    watcher = subprocess.Popen([CDG, "watch"], cwd=checkout.root, env=checkout.variables)
    assert wait_until(lambda: checkout.run_json("status")["watching"]), "the watcher did not start"
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    time.sleep(3)  # The watcher answers hooks only after its first two scans.
    open_count = min(len(os.listdir(f"/proc/{watcher.pid}/fd")) for _ in range(20))
    limit = open_count + FREE_DESCRIPTOR_COUNT
    resource.prlimit(watcher.pid, resource.RLIMIT_NOFILE, (limit, limit))
    session.run_bash("sh generate.sh; sleep 0.5")
    session.end_turn()
    blame = checkout.blame_text(PATH, "19")
    return has_prompt(blame, PROMPT), f"the prompt {PROMPT!r}", summarize_blame(blame)


run_check(check_behavior)
