"""A removal that is still deferred when the directory starts another thread must keep its call.

A call removes old.py while an unrelated `find -exec` runs. A new conversation then starts a thread,
and `find` ends. `cdg show` of the first prompt must have the removal. --control omits `find`.
"""

# /// cases
# default = { duration_s = 4, failure = 'got ...tidy..$' }
# ///

import subprocess

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.conversations import Checkout, Session
from support.directories import start_cluster

WAIT_COMMAND = f"touch {ROOT}/started; until [ -e {ROOT}/finish ]; do sleep 0.1; done"
FIND_COMMAND = ["find", ".", "-name", "notes.txt", "-exec", "sh", "-c", WAIT_COMMAND, ";"]


def compute_results():
    files = {"old.py": "old = 1\n", "notes.txt": "notes\n", "tidy.sh": "rm old.py\n"}
    checkout, process = Checkout("checkout", files, cluster=start_cluster()), None
    checkout.enable_recording()
    session = Session(checkout)
    session.submit_prompt("Tidy up")
    if not IS_CONTROL:
        process = subprocess.Popen(FIND_COMMAND, cwd=checkout.root)
        assert wait_until((ROOT / "started").exists), "find did not start"
    session.run_bash("echo tidy >> notes.txt; sh tidy.sh")
    session.end_session()
    prompt, thread = checkout.find_message_id("Tidy up"), checkout.run_json("status")["thread"]
    session = Session(checkout)
    session.submit_prompt("Start the next task")
    session.end_turn()
    assert checkout.run_json("status")["thread"] != thread, "no thread has started"
    (ROOT / "finish").touch()
    if process:
        process.wait()
    checkout.run_shell("cdg sync")
    lines = checkout.run_cdg("show", prompt).stdout.splitlines()
    return ["+tidy", "-old = 1"], [line for line in lines if line in ("+tidy", "-old = 1")]


run_comparison(compute_results)
