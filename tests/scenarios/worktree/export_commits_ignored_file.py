"""`cdg export git` must not commit an untracked file that the exported `.gitignore` ignores.

A key file is scanned once before its rule is added to `.gitignore`. `git status` no longer
lists it. --control omits the scan.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.write_file("service-account.json", SECRET)
    if not IS_CONTROL:
        owner.run_shell("cdg status")
    owner.write_file(".gitignore", "service-account.json\n")
    owner.run_shell("cdg export git -b review")
    return [".gitignore", "app.py"], owner.run_shell(
        "git ls-tree --name-only review"
    ).stdout.split()


run_comparison(compute_results)
