"""A watcher of an earlier release must not record private files after a newer hook has migrated.

The argument is the release. --control sends no hook.
"""

# /// cases
# "0.3" = { duration_s = 6, needs = ["0.3"] }
# "0.3.1" = { duration_s = 6, needs = ["0.3.1"] }
# ///

import subprocess
import sys
import time

from support.case import BINARIES, IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster, checkout = start_cluster(), create_repository("checkout")
    old_binary = BINARIES[sys.argv[1]]
    checkout.write_file("notes.txt", SECRET)
    checkout.run_shell(f"{old_binary} init --thread {THREAD}")
    watcher = subprocess.Popen([old_binary, "watch"], cwd=checkout.root, stdout=subprocess.PIPE)
    watcher.stdout.readline()
    if not IS_CONTROL:
        # This hook opens the database, but does not scan.
        checkout.send_hook("SubagentStart", agent_id="agent-1")
    checkout.write_file("new.py", "new\n")
    time.sleep(3)
    watcher.kill()
    checkout.run_shell("cdg sync")
    return ["app.py", "new.py"], sorted(read_cluster_files(cluster))


run_comparison(compute_results)
