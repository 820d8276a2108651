"""`cdg backup` "verifies the stored pages": a kept generation must be restorable, or be
reported.

One bit flips in a page of a thread that has since been deleted. --control flips none.
"""

# /// cases
# default = { duration_s = 3 }
# ///

import random

from support.case import IS_CONTROL, ROOT, run_check
from support.local_cluster import Cluster


def check_behavior():
    cluster, directory = Cluster(), ROOT / "backup"
    cluster.write_messages("web/thread", [random.randbytes(2000).hex()])
    cluster.run_command("backup", directory)
    page = max(directory.glob("pages/*/*"), key=lambda path: path.stat().st_size)
    cluster.run_command("threads", "delete", "web/thread", "--yes")
    cluster.run_command("backup", directory)
    content = bytearray(page.read_bytes())
    content[999] ^= not IS_CONTROL
    page.write_bytes(content)
    backup = cluster.run_command("backup", directory, check=False)
    options = ("--generation", 1, "--output-dir", ROOT / "restored", "--node", "127.0.0.1:9000")
    restore = cluster.run_command(
        "cluster", "restore", "--backup", directory, *options, check=False
    )
    return (
        bool(backup.returncode or backup.stderr) or restore.returncode == 0,
        "a warning or a restorable generation",
        f"{backup.stdout!r}, {backup.stderr!r}, then {restore.stderr!r}",
    )


run_check(check_behavior)
