"""Untracked files that appear while recording is disabled must stay local.

`directory`: an older directory is moved into the checkout. `removal`: an older file is, and an
unrelated file is removed. `twice`: a file is created, and `cdg disable` runs again.
--control copies the files instead, and disables once.
"""

# /// cases
# directory = { duration_s = 4 }
# removal = { duration_s = 4 }
# twice = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, create_repository, read_cluster_files, start_cluster

COMMANDS = {
    "directory": "mv ../exports .",
    "removal": "mv ../exports/customers.csv .; git rm -q unused.py; git commit -qm cleanup",
    "twice": "cp ../exports/customers.csv .; sleep 1; cdg disable",
}


def compute_results(variant):
    cluster = start_cluster()
    checkout = create_repository("checkout", {"unused.py": "pass\n"})
    checkout.write_file("../exports/customers.csv", SECRET)

    def run_conversation(session):
        checkout.send_hook("UserPromptSubmit", session_id=session, prompt="Explain app.py")
        checkout.send_hook("SessionEnd", session_id=session)
        checkout.run_shell("cdg sync")

    checkout.run_shell("cdg enable --project shop")
    run_conversation("first")
    checkout.run_shell("cdg disable; sleep 2")
    checkout.run_shell("cp -r ../exports ." if IS_CONTROL else COMMANDS[variant])
    checkout.run_shell("cdg enable --project shop")
    run_conversation("second")
    files = read_cluster_files(cluster, checkout.read_json("cdg status")["thread"])
    return [], [path for path, text in files.items() if SECRET in text]


run_comparison(compute_results, sys.argv[1])
