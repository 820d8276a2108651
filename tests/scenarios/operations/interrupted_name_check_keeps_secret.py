"""After `cdg redact --text` exits 0, the repository's cdg directory must not hold the text.

After a restore, Ctrl-C interrupts the first `cdg sync` while it downloads the thread.
--control lets that sync finish.
"""

# /// cases
# default = { duration_s = 12 }
# ///

import signal
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.operations import create_repository, create_user
from support.restored_secrets import SECRET, contains_secret, generate_text


def compute_results():
    cluster = Cluster()
    run_alice, directory = create_user(cluster, "alice"), create_repository("alice", {"a.py": ""})
    run_alice(directory, "init", "--thread", "web/task")
    (directory / "a.py").write_text(f"KEY = '{SECRET}'\n")
    run_alice(directory, "sync")
    cluster.write_messages("web/task", [generate_text(2_000_000) for _ in range(15)])
    run_alice(directory, "sync")
    cluster.run_command("backup", ROOT / "backup")
    (directory / "b.py").write_text("pass\n")
    run_alice(directory, "sync")
    cluster.restore_backup("restored", ROOT / "backup")
    state_directory = directory / ".git/cdg"
    process = cluster.start_command("sync", cwd=directory)

    def count_downloaded_bytes():
        try:
            return sum(path.stat().st_size for path in state_directory.glob("**/.tmp*/**/*"))
        except FileNotFoundError:
            return 0

    if not IS_CONTROL:
        wait_until(lambda: count_downloaded_bytes() > 2e5 or process.poll() is not None, 3, 0.002)
        process.send_signal(signal.SIGINT)
    process.communicate()
    run_alice(directory, "sync")
    run_alice(directory, "redact", "--text", SECRET)
    time.sleep(1)
    run_alice(directory, "sync")
    holders = [path for path in state_directory.glob("*/*/*") if contains_secret(path)]
    return [], [str(path.relative_to(directory)) for path in holders]


run_comparison(compute_results)
