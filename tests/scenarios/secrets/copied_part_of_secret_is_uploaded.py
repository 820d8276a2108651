"""A part of a redacted secret that git has restored is not uploaded from another file.

The secret's last characters are replaced on the way to a new file, or with `appended` to a recorded
one. With `quarantined`, the scan that finds the copy also quarantines its source. --control copies
a line without the secret.
"""

# /// cases
# default = { duration_s = 3, failure = 'got True$' }
# appended = { duration_s = 3, failure = 'got True$' }
# quarantined = { duration_s = 3, failure = 'got True$' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, create_shared_checkouts

FRAGMENT = SECRET[:10]


def compute_results():
    owner, _ = create_shared_checkouts({"config": f"first = 1\nkey = {SECRET}\n"})
    owner.run_shell(f"cdg redact --text {SECRET} --thread-only; cdg sync; git checkout -q config")
    edit_command = f"sed s/{SECRET}/{FRAGMENT}-new/ config"
    if "quarantined" in sys.argv:
        owner.run_shell(f"{edit_command} -i")
    path = "app.py" if {"appended", "quarantined"} & set(sys.argv) else "copy"
    owner.run_shell(f"{edit_command} | grep {'first' if IS_CONTROL else 'key'} >> {path}")
    owner.run_shell("cdg sync", check=False)
    search = owner.run_shell(f"cdg redact --text {FRAGMENT} --dry-run --thread-only", check=False)
    return False, "nothing matches" not in search.stderr


run_comparison(compute_results)
