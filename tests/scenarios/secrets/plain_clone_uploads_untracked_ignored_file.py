"""An ignored file that git no longer tracks must not be uploaded.

The owner commits `git rm --cached config.ini` and an ignore rule. A `cdg clone` without git,
made afterwards, still records and uploads a secret that is written there. --control writes the
secret in the owner's checkout.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    Directory,
    create_repository,
    read_cluster_files,
    start_cluster,
)


def compute_results():
    cluster = start_cluster()
    owner = create_repository("owner", {"config.ini": "password =\n"})
    owner.run_shell(
        f"cdg init --thread {THREAD}; git rm -q --cached config.ini; echo config.ini > .gitignore; "
        f"git add -A; git commit -qm untrack; cdg sync; cd ..; cdg clone {THREAD} clone"
    )
    writer = owner if IS_CONTROL else Directory("clone")
    writer.write_file("config.ini", f"password = {SECRET}\n")
    writer.run_shell("cdg sync")
    return [], [path for path, text in read_cluster_files(cluster).items() if SECRET in text]


run_comparison(compute_results)
