"""A thread that a restore has lost stays one thread if a program with a new RPC store writes to it
before its checkout returns. The trigger is that the program creates a file; --control writes a
message.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    cluster.run_command("backup", ROOT / "backup")
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("append_message", role="tool", text="the build has passed")
        if not IS_CONTROL:
            replica.call_method("create_file", path="report.txt", text="passed\n")
        replica.call_method("sync")
    owner.run_shell("cdg sync")
    return (THREAD, True), (
        owner.read_json("cdg status")["thread"],
        "app.py" in read_cluster_files(cluster),
    )


run_comparison(compute_results)
