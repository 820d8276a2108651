"""Alice replaces a leaked key by one with the same prefix, and Bob redacts it before she syncs. Her
file does not hold it, so it must not change. --control syncs the replacement before the redaction.

With the argument `identifier`, the prefix is random.
"""

# /// cases
# default = { duration_s = 2 }
# identifier = { duration_s = 2, failure = 'got .*"\*{8,}Hn3cV8yD' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, read_cluster_files, start_cluster

PREFIX = "Ak4Pq2Lm9Tz6" if "identifier" in sys.argv else "xx-live-v03"
SECRET = f"{PREFIX}-Qm7xT2pLw9Rk4ZsB"
OLD_TEXT = f'import os\nBILLING = "{SECRET}"\n'
NEW_TEXT = OLD_TEXT.replace("Qm7xT2pLw9Rk4ZsB", "Hn3cV8yDu5Ge1JaF")


def compute_results():
    cluster = start_cluster()
    alice, bob = create_shared_checkouts({"settings.py": "import os\n"})
    alice.write_file("settings.py", OLD_TEXT)
    alice.run_shell("cdg sync")
    alice.write_file("settings.py", NEW_TEXT)
    alice.run_shell("cdg sync" if IS_CONTROL else "cdg status")
    bob.run_shell("cdg sync")
    # The command exits 1 if it sees the replacement, because it keeps the prefix.
    bob.run_shell(f"cdg redact --text {SECRET}", check=not IS_CONTROL)
    alice.run_shell("cdg sync")
    return {NEW_TEXT}, {alice.read_file("settings.py"), read_cluster_files(cluster)["settings.py"]}


run_comparison(compute_results)
