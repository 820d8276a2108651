"""`cdg resume -b NAME` with a name that is taken must change nothing, and work with another name.

With --control, only the second command runs.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, clone_repository, create_repository, start_cluster


def compute_results():
    start_cluster()
    author = create_repository("author", {"billing.py": "total = 1\n"})
    successor = clone_repository(author, "successor")
    author.run_shell(f"cdg init --thread {THREAD}; cdg fork ../taken; cdg sync")
    successor.run_shell("rm billing.py")
    for name in [] if IS_CONTROL else ["taken", "taken", "main"]:
        result = successor.run_shell(f"cdg resume {THREAD} . -b {name}", check=False)
        assert result.returncode != 0, f"the command has accepted the name {name}"
        successor.run_shell("cdg sync", check=False)
    successor.run_shell(f"cdg resume {THREAD} . -b continued; cdg sync")
    author.run_shell("cdg sync")
    return ("continued", None, "total = 1\n"), (
        successor.read_json("cdg status")["branch"],
        successor.read_file("billing.py"),
        author.read_file("billing.py"),
    )


run_comparison(compute_results)
