"""One name that is initialized at two commits gives two threads, also if a restore has lost the
first.

`watch`: Alice's watcher sleeps through the restore, and syncs in place of her commands. A clone of
her thread must follow it to its new name. --control takes the backup after Alice's sync.
"""

# /// cases
# default = { duration_s = 4 }
# watch = { duration_s = 6 }
# ///

import json
import signal
import sys

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.operations import create_repository, create_user, run_git


def list_files(directory):
    return {path.name: path.read_text() for path in sorted(directory.iterdir()) if path.is_file()}


def measure():
    cluster = Cluster()
    run_as_alice, run_as_bob = create_user(cluster, "alice"), create_user(cluster, "bob")
    first, second = create_repository("first", {"a.txt": "release 1\n"}), ROOT / "second"
    run_git(ROOT, "clone", "-q", first, second)
    (second / "a.txt").write_text("release 2\n")
    run_git(second, "commit", "-qam", "Release 2")
    cluster.run_command("backup", ROOT / "backup")
    run_as_alice(first, "init", "--thread", "web/hotfix")
    (first / "a.txt").write_text("release 1\nby alice\n")
    run_as_alice(first, "sync")
    run_as_bob(ROOT, "clone", "web/hotfix", "guest")
    if "watch" in sys.argv:
        watcher = cluster.start_command("watch", cwd=first)
        assert any("onnected" in line for line in watcher.stdout), "the watcher has exited"
        watcher.send_signal(signal.SIGSTOP)
    if IS_CONTROL:
        cluster.run_command("backup", ROOT / "backup")
    cluster.restore_backup("restored", ROOT / "backup")
    run_as_bob(second, "init", "--thread", "web/hotfix")
    (second / "b.txt").write_text("by bob\n")
    if "watch" in sys.argv:
        run_as_bob(second, "sync")
        watcher.send_signal(signal.SIGCONT)
        (first / "a.txt").write_text("release 1\nby alice\nlater\n")

        def has_edit_arrived():
            run_as_bob(ROOT / "guest", "sync", check=False)
            return "later" in (ROOT / "guest/a.txt").read_text()

        assert wait_until(has_edit_arrived, 60), "the watcher's edit did not reach the clone"
        watcher.kill()
    expected = [list_files(first), list_files(second)]
    for _ in range(2):
        print(
            run_as_bob(second, "sync", check=False).stdout,
            run_as_alice(first, "sync", check=False).stdout,
            sep="",
        )
    threads = json.loads(cluster.run_command("threads", "--json").stdout)["threads"]
    clones = []
    for index, thread in enumerate(threads):
        run_as_bob(ROOT, "clone", thread["name"], f"clone-{index}")
        clones.append(list_files(ROOT / f"clone-{index}"))
    return expected, sorted(clones, key=len)


run_comparison(measure)
