"""A checkout that release 0.3 initialized must keep private files local after the upgrade.

`filter`: a filtered file is renamed and edited. `nested`: an older untracked repository loses
`.git`. Both happen after a sync by the current release, or with `unscanned` before it.
--control initializes with the current release.
"""

# /// cases
# filter = { needs = ["0.3"], duration_s = 3 }
# "filter unscanned" = { needs = ["0.3"] }
# nested = { needs = ["0.3"], duration_s = 3 }
# "nested unscanned" = { needs = ["0.3"] }
# ///

import sys

from support.case import BINARIES, IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster, initial_binary = start_cluster(), BINARIES["current" if IS_CONTROL else "0.3"]
    if sys.argv[1] == "filter":
        checkout = create_repository("owner", {"key.txt": f"port 1\n{SECRET}\n"})
        checkout.run_shell(
            "git config filter.crypt.clean rev; git config filter.crypt.smudge rev;"
            "echo '/key.txt filter=crypt' > .gitattributes; git add --renormalize .; git add -A;"
            "git commit -qm filter"
        )
        trigger = "mv key.txt other.txt; echo 2 >> other.txt"
    else:
        checkout = create_repository("owner")
        checkout.write_file("notes/passwords.txt", SECRET)
        checkout.run_shell("git init -q notes")
        trigger = "rm -rf notes/.git"

    def list_leaked_paths():
        return [path for path, text in read_cluster_files(cluster).items() if SECRET in text]

    checkout.run_shell(f"{initial_binary} init --thread {THREAD}; {initial_binary} sync")
    if "unscanned" not in sys.argv:
        checkout.run_shell("cdg hook install; cdg sync; echo 1 > new.txt; cdg sync")
    assert not list_leaked_paths()
    checkout.run_shell(f"{trigger}; cdg sync")
    return [], list_leaked_paths()


run_comparison(compute_results)
