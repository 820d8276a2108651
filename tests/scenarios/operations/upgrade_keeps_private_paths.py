"""After an upgrade, the private files of the earlier release must stay local, and the work that it
has not scanned must be uploaded.

The argument is the release. --control uses the current one.
"""

# /// cases
# "0.1" = { duration_s = 3, needs = ["0.1"] }
# "0.2" = { duration_s = 3, needs = ["0.2"] }
# "0.3" = { duration_s = 3, needs = ["0.3"] }
# "0.3.1" = { duration_s = 3, needs = ["0.3.1"] }
# ///

import sys

from support.admission import list_unrecorded_paths
from support.case import BINARIES, IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster

RELEASE = "current" if IS_CONTROL else sys.argv[1]


def compute_results():
    cluster, old_binary = start_cluster(), BINARIES[RELEASE]
    checkout = create_repository("checkout", {".gitignore": "*.key\nprivate/\n"})
    private_paths = ["first.key", "second.key", "private/nested"]
    # Release 0.1 recorded every untracked file.
    private_paths += ["notes", "stashed"] * (RELEASE != "0.1")
    for path in private_paths:
        checkout.write_file(path, f"{path} {SECRET}\n")
    checkout.run_shell(f"sleep 0.1; {old_binary} init --thread {THREAD}")
    expected = ["moved", "nested"] + ["notes", "stashed"] * (RELEASE != "0.1")
    if RELEASE in ("0.3.1", "current"):
        checkout.run_shell("mv second.key second")
        expected.append("second")
    checkout.run_shell(f"mv stashed .. || true; {old_binary} status")
    if RELEASE in ("0.2", "0.3"):
        # These did not note that the file is absent, so new files would be listed too.
        checkout.run_shell("cp ../stashed .")
    save = "true" if RELEASE == "0.1" else "sed -i s/x/y/ notes"
    checkout.run_shell(
        f"echo new > new.py; mv app.py main.py; mv private/nested .; {save}; cdg sync"
    )
    checkout.run_shell("cp ../stashed . || true; mv first.key moved; sed -i s/x/y/ moved; cdg sync")
    return ([".gitignore", "main.py", "new.py"], sorted(expected)), (
        sorted(read_cluster_files(cluster)),
        list_unrecorded_paths(checkout),
    )


run_comparison(compute_results)
