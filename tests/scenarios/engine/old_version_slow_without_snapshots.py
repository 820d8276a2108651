"""A command that replays a long history leaves its snapshot, so that the next one need not.

--control runs `cdg blame` instead of `cdg show`.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, Directory, start_cluster


def compute_results():
    start_cluster()
    checkout = Directory("owner")
    checkout.write_file("README", "text\n")
    checkout.run_shell(f"git init -q; git add -A; git commit -qm base; cdg init --thread {THREAD}")
    for value in ("first", "second", "third"):
        checkout.write_file("a.txt", "".join(f"name_{index} = {value}\n" for index in range(6000)))
        checkout.run_shell("cdg sync")
    (directory,) = checkout.root.glob(".git/cdg/stores/*/store/snapshots")
    snapshots = list(directory.glob("*-0000000?"))
    for path in directory.iterdir():
        path.unlink()
    checkout.run_shell("cdg blame a.txt:1:1" if IS_CONTROL else "cdg show HEAD:a.txt")
    return [True], [path.exists() for path in snapshots]


run_comparison(compute_results)
