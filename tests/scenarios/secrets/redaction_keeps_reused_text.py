"""A redaction must erase a passphrase whose edited form was in a file that is now removed.

--control does not edit the passphrase before the removal. With the argument `word`, the edit
replaces a word and not the spaces.
"""

# /// cases
# default = { duration_s = 1 }
# word = { duration_s = 1, failure = 'got .*battery' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository

PASSPHRASE = "correct horse battery staple"
EDIT = "s/staple/pony/" if "word" in sys.argv else "s/ /-/g"


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}; echo '{PASSPHRASE}' > notes.txt")
    version = ",".join(checkout.read_json("cdg status")["version"])
    if not IS_CONTROL:
        checkout.run_shell(f"sed -i '{EDIT}' notes.txt; cdg status")
    checkout.run_shell("rm notes.txt; cdg status")
    checkout.run_shell(f"cdg redact --text '{PASSPHRASE}'", check=False)
    text = checkout.run_shell(f"cdg show {version}:notes.txt").stdout
    return [], [word for word in PASSPHRASE.split() if word in text]


run_comparison(compute_results)
