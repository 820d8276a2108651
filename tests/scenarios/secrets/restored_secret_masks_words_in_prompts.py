"""A redaction leaves the ordinary words of later prompts intact.

A committed connection URL is redacted, so its file differs from git's. The user restores that
file, and then sends a prompt that shares words with the URL. A recorded file has all those words,
and no file is quarantined. The control does not restore the file.

stash: the user runs `git stash` instead of `git restore`.
"""

# /// cases
# default = { duration_s = 3, failure = 'got \[.Move the \*+ table' }
# stash = { duration_s = 3, failure = 'got \[.Move the \*+ table' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, start_cluster

URL = "postgres://orders_service:Hk39sLq0Zr7@database.internal.example.com/customers"
PROMPT = "Move the customers table of orders_service to the internal postgres database"
README = "The orders_service keeps its customers in an internal postgres database.\n"


def compute_results():
    cluster = start_cluster()
    checkout = create_repository("checkout", {"settings.py": f"URL = '{URL}'\n", "README": README})
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    checkout.run_cdg("redact", "--text", URL)
    if not IS_CONTROL:
        checkout.run_shell("git stash -q" if "stash" in sys.argv else "git restore settings.py")
    checkout.run_shell("cdg sync")
    assert not checkout.run_json("status").get("quarantined_paths")

    checkout.send_hook("UserPromptSubmit", prompt=PROMPT)
    checkout.send_hook("Stop")
    checkout.run_shell("cdg sync")
    return [PROMPT], [text for text in cluster.read_messages(THREAD) if text.startswith("Move")]


run_comparison(compute_results)
