"""In an enabled repository, an agent's edit is stashed, and the next conversation pops it. It
must keep its prompt.

`unscanned`: One shell call edits and stashes, so that no scan sees the edit. `slow_scan`: Also,
the call ends during a scan of the watcher whose git commands are slow, as under load. `renamed`:
The edit is recorded and stashed, and then a commit renames the file. `pruned`: The edit is recorded
and stashed, and `cdg sync --prune` runs in the next conversation. --control pops the stash in the
same conversation.
"""

# /// cases
# pruned = { duration_s = 4 }
# renamed = { duration_s = 3 }
# slow_scan = { duration_s = 5 }
# unscanned = { duration_s = 3 }
# ///

import shutil
import sys
import time

from support.case import IS_CONTROL, ROOT, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame
from support.local_cluster import Cluster

PROMPT = "Use the regional rate"


def install_slow_git(checkout):
    """While the file `slow` exists, each git command creates `started` and then takes 50 ms."""
    path = ROOT / "programs" / "git"
    path.parent.mkdir()
    path.write_text(
        f"#!/bin/sh\nif [ -e {ROOT}/slow ]; then touch {ROOT}/started; sleep 0.05; fi\n"
        f'exec {shutil.which("git")} "$@"\n'
    )
    path.chmod(0o755)
    checkout.variables["PATH"] = f"{path.parent}:{checkout.variables['PATH']}"


def check_case():
    checkout = Checkout(
        "shop",
        {
            "tax.py": (
                "import os\n\nRATE = 7\n\ndef compute_tax(amount):\n    return amount * RATE / "
                "100\n"
            )
        },
        cluster=Cluster() if sys.argv[1] == "pruned" else None,
    )
    if sys.argv[1] == "slow_scan":
        install_slow_git(checkout)
    checkout.enable_recording()
    session, path = Session(checkout), "tax.py"
    session.submit_prompt(PROMPT)
    time.sleep(2)  # The watcher has made its first scans.
    command = "sed -i 's/7/load_regional_rate(region)/' tax.py && git stash -q"
    if sys.argv[1] == "unscanned":
        session.run_bash(command)
    elif sys.argv[1] == "slow_scan":
        stash = command.replace("git", shutil.which("git"))
        wait = "until [ -e ../started ]; do sleep 0.01; done"
        session.run_bash(f"touch ../slow && {stash} && {wait}")
        (ROOT / "slow").unlink()
    else:
        session.run_edit(path, "7", "load_regional_rate(region)")
        session.run_bash("git stash -q")
    if sys.argv[1] == "renamed":
        session.run_bash("git mv tax.py rates.py && git commit -qm rename")
        path = "rates.py"
    if IS_CONTROL:
        session.end_turn()
    else:
        session.end_session()
        session = Session(checkout)
    session.submit_prompt("Restore the stash")
    if sys.argv[1] == "pruned":
        time.sleep(1)  # The watcher has left the earlier thread.
        checkout.run_json("sync", "--prune")
    session.run_bash("git stash pop -q")
    session.end_session()
    blame = checkout.blame_text(path, "load_regional_rate")
    return has_prompt(blame, PROMPT), f"the prompt {PROMPT!r}", summarize_blame(blame)


run_check(check_case)
