"""A moved file keeps its identity while a new file at its old path is being written.

--control closes that file before the first scan.
"""

# /// cases
# default = { duration_s = 3, failure = 'got False$' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts

SCAN_COUNT = 8


def compute_results():
    owner, _ = create_shared_checkouts({"tax.py": "RATE = 7\n\ndef compute_tax(amount): ...\n"})
    close = "exec 3>&-" if IS_CONTROL else ":"
    owner.run_shell(
        f"mv tax.py moved.py; exec 3>> tax.py; {close}; "
        f"for i in $(seq {SCAN_COUNT}); do echo line $i >> tax.py; cdg status 3>&-; done"
    )
    blame = owner.run_json("blame", "moved.py:1:1")
    return True, blame["author"] == "git" and blame.get("moved_by") is None


run_comparison(compute_results)
