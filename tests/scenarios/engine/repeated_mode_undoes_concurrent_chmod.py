"""A mode change that is concurrent with a merge takes effect, or is a conflict.

`main` and a fork both add one equal file. A program merges the fork over RPC while a user makes
that file executable in a clone. The program syncs and writes again before the user's next sync. The
result depends on random IDs, so several threads are tried. --control: it syncs before the merge.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import Directory, start_cluster

MAX_THREAD_COUNT = 12 if IS_CONTROL else 60


def is_mode_undone(cluster, name):
    with cluster.open_replica(f"project/{name}") as replica:
        call, clone = replica.call_method, Directory(name)
        call("create_file", path="a.py", text="pass\n")
        call("create_branch", branch="fork", switch=False)
        for branch in ("fork", "main"):
            call("create_file", branch=branch, path="run.sh", text="exec app\n")
        call("sync")
        cluster.run_command("clone", f"project/{name}", ROOT / name)
        clone.run_shell("chmod +x run.sh; cdg sync")
        if IS_CONTROL:
            call("sync")
        call("merge_branch", branch="fork")
        call("sync")
        call("create_file", path="b.py", text="pass\n")
        call("sync")
    clone.run_shell("cdg sync")
    is_executable = (clone.root / "run.sh").stat().st_mode & 0o100
    return not is_executable and not clone.read_json("cdg conflicts")["conflicts"]


def compute_results():
    cluster = start_cluster()
    is_undone = any(is_mode_undone(cluster, f"task-{index}") for index in range(MAX_THREAD_COUNT))
    return {"is_undone": False}, {"is_undone": is_undone}


run_comparison(compute_results)
