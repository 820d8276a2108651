"""A redaction must erase a passphrase whose edited form was in a file that is now removed.

--control does not edit the passphrase before the removal.

word: the edit replaces a word and not the spaces, so the other words are part of a new value. The
command must keep that value, exit 1 and name the file. Its twin is a user for whom those words are
still secret, and whose `--path` must erase them in every version.
"""

# /// cases
# default = { duration_s = 1 }
# word = { duration_s = 1 }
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
    edited_version = ",".join(checkout.read_json("cdg status")["version"])
    checkout.run_shell("rm notes.txt; cdg status")
    result = checkout.run_shell(f"cdg redact --text '{PASSPHRASE}'", check=False)

    def read_text(version):
        return checkout.run_shell(f"cdg show {version}:notes.txt").stdout

    if "word" in sys.argv and not IS_CONTROL:
        outcome = (
            result.returncode,
            'file "notes.txt" on' in result.stderr,
            read_text(edited_version),
        )
        if outcome != (1, True, "correct horse battery pony\n"):
            return "a report and an intact replacement", outcome
        checkout.run_shell(f"cdg redact --path notes.txt --version {edited_version}")
    text = read_text(version) + read_text(edited_version)
    return [], [word for word in PASSPHRASE.split() if word in text]


run_comparison(compute_results)
