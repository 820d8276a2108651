"""A merge must bring a file that the source has created and still has.

After a fork, the parent creates and commits a file, renames it, and restores the old path with git.
The fork merges `main`. --control copies the file instead.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(owner, "fork")
    owner.run_write_call("cart.py", "def compute_total():\n    return 1\n")
    owner.run_shell("git add -A; git commit -qm cart; cdg status")
    owner.run_shell(f"{'cp' if IS_CONTROL else 'mv'} cart.py copy.py; cdg status")
    owner.run_shell("git restore .; cdg status")
    exit_status = fork.run_shell("cdg merge main", check=False).returncode
    return (0, ["app.py", "cart.py", "copy.py"]), (exit_status, fork.run_shell("ls").stdout.split())


run_comparison(compute_results)
