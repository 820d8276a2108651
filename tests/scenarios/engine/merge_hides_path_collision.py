"""A merge reports the path collision that it creates.

`main` removes a file that a fork has edited. The fork merges `main` and resolves the conflict by
keeping the file. `main` creates another file at that path, and merges the fork. The argument
`checkouts` uses `cdg merge` instead of RPC. --control omits the fork's merge.
"""

# /// cases
# default = { duration_s = 2 }
# checkouts = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_check
from support.engine import create_checkout
from support.local_cluster import Cluster


def merge_over_rpc(cluster):
    call = cluster.open_replica("project/thread").call_method
    call("create_file", path="a.py", text="old\n")
    call("create_branch", branch="fork", switch=False)
    call("edit_file", branch="fork", path="a.py", splices=[[4, 0, "edit\n"]])
    call("remove_file", path="a.py")
    if not IS_CONTROL:
        call("merge_branch", branch="main", into="fork")
        call("resolve_conflicts", branch="fork", path="a.py")
    call("create_file", path="a.py", text="rewritten\n")
    assert not any(call("list_conflicts", branch=b)["conflicts"] for b in ("main", "fork"))
    conflicts = call("merge_branch", branch="fork")["conflicts"]
    return bool(conflicts), f"conflicts {conflicts} and files {call('read_files')['files']}"


def merge_in_checkout(cluster):
    main, fork = create_checkout(cluster, {"a.py": "old\n", "b.py": "b\n"}), ROOT / "fork"
    cluster.run_command("fork", fork, cwd=main)
    (fork / "a.py").write_text("old\nedit\n")
    (main / "a.py").unlink()
    cluster.run_command("sync", cwd=main)
    if not IS_CONTROL:
        cluster.run_command("merge", "main", cwd=fork, check=False)
        cluster.run_command("resolve", "a.py", cwd=fork)
    (main / "a.py").write_text("rewritten\n")
    result = cluster.run_command("merge", "fork", cwd=main, check=False)
    files = {path.name: path.read_text() for path in main.glob("a.py*")}
    output = result.stdout + result.stderr
    return result.returncode == 1, f"status {result.returncode}, {output!r} and files {files}"


def check_promise():
    merge_fork = merge_in_checkout if "checkouts" in sys.argv else merge_over_rpc
    has_conflict, actual = merge_fork(Cluster(node_count=1, shard_count=1))
    return has_conflict, "a reported conflict", actual


run_check(check_promise)
