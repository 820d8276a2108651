"""The input of a denied `sed -i` is recorded only if its file is. --control denies an `echo`."""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET
from support.transcripts import start_session


def compute_results():
    checkout, session = start_session("Remove the key")
    checkout.run_shell(f"echo {SECRET} > keys.local; sleep 0.1")
    command = f"echo {SECRET} >>" if IS_CONTROL else f"sed -i 's|{SECRET}|none|; 2d'"
    session.deny_call("Bash", {"command": f"{command} keys.local"})
    session.deny_call("Bash", {"command": "sed -i /RATE/d tax.py; sed -n 1p keys.local"})
    session.end_turn()
    log = checkout.run_shell("cdg log --json")
    return [False, True], [text in log for text in (SECRET, "/RATE/d")]


run_comparison(compute_results)
