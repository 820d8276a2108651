"""A denied `sed -i` of an ignored file must not be recorded. --control puts it on one line."""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET
from support.transcripts import start_session


def compute_results():
    checkout, session = start_session("Remove the key")
    checkout.run_shell(f"echo {SECRET} > keys.local; sleep 0.1")
    separator = " " if IS_CONTROL else " \\\n  "
    session.deny_call("Bash", {"command": f"sed -i s/{SECRET}/none/{separator}keys.local"})
    session.end_turn()
    return False, SECRET in checkout.run_shell("cdg log --json").stdout


run_comparison(compute_results)
