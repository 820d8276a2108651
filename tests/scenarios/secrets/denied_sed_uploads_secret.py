"""The input of a denied call is not recorded, unlike that of the same call if it completes.

--control denies an `echo` instead of `sed -i`.
"""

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
    session.deny_call("Bash", {"command": "sed -i /RATE/d tax.py"})
    session.run_bash("sed -i /LIMIT/d tax.py")
    session.end_turn()
    log = checkout.run_shell("cdg log --json").stdout
    return [False, False, True], [text in log for text in (SECRET, "/RATE/d", "/LIMIT/d")]


run_comparison(compute_results)
