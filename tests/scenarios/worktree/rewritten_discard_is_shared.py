"""A guest's `git clean` of its own file is held, although the guest then writes that path again.

In the twin, `overwritten`, the guest replaces the file without git. With `similar`, the new text
has a word of the old one. `twins` checks that this cannot be told from an edit, and is reversible.
--control scans after `git clean`.
"""

# /// cases
# default = { duration_s = 2 }
# overwritten = { duration_s = 2 }
# similar = { duration_s = 2, failure = 'got .first draft' }
# twins = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

SAVE_COMMAND = "echo 'first draft' > saved; mv saved draft.txt"
# Everything in the git directory, apart from the state of cdg, with its times and content.
EVIDENCE_COMMAND = (
    "find .git -path .git/cdg -prune -o -printf '%p %i %T@ %C@\\n' -type f -exec cksum {} +"
)


def compute_twin_results():
    owner, guest = create_shared_checkouts()
    results = []
    for discard_command in ("git clean -qf", "true"):
        guest.run_shell("echo first > draft.txt")
        sync_directories(guest, owner)
        revision = ",".join(guest.read_json("cdg status")["version"])
        evidence = guest.run_shell(EVIDENCE_COMMAND).stdout
        guest.run_shell(f"{discard_command}; {SAVE_COMMAND}")
        has_equal_evidence = guest.run_shell(EVIDENCE_COMMAND).stdout == evidence
        sync_directories(guest, owner)
        shared_text = owner.read_file("draft.txt")
        owner.run_shell(f"cdg restore --source {revision} draft.txt")
        sync_directories(owner, guest)
        results.append((has_equal_evidence, shared_text, guest.read_file("draft.txt")))
        guest.run_shell("rm draft.txt; cdg resolve draft.txt; cdg sync")
    return [(True, "first draft\n", "first\n")] * 2, results


def compute_results():
    owner, guest = create_shared_checkouts()
    guest.run_shell("echo first > draft.txt; cdg sync")
    guest.run_shell("rm draft.txt" if "overwritten" in sys.argv else "git clean -qf")
    if IS_CONTROL:
        guest.run_shell("cdg status")
    guest.write_file("draft.txt", "first draft\n" if "similar" in sys.argv else "second\n")
    sync_directories(guest, owner)
    return "first\n", owner.read_file("draft.txt")


run_comparison(compute_twin_results if "twins" in sys.argv else compute_results)
