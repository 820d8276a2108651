"""One damaged file of a backup directory must not stop backups or another restore.

backup: one bit of the newest manifest is flipped, and `cdg backup` runs twice.
restore: the same damage, and the intact generation 1 of release 0.1 is restored.
page: one bit of a catalog page of release 0.1 is flipped, and `cdg backup` runs twice.
--control omits the damage.
"""

# /// cases
# backup = { duration_s = 4 }
# page = { duration_s = 6, needs = ["0.1"] }
# restore = { duration_s = 6, needs = ["0.1"] }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_check
from support.local_cluster import Cluster
from support.releases import select_release, upgrade_cluster

BACKUP_DIRECTORY = ROOT / "backup"


def flip_bit(path, index):
    content = bytearray(path.read_bytes())
    content[index] ^= not IS_CONTROL
    path.write_bytes(content)


def check_backup(mode):
    select_release("current" if mode == "backup" else "0.1")
    cluster = Cluster()
    cluster.write_messages("web/thread", ["first"])
    cluster.run_command("backup", BACKUP_DIRECTORY)
    if mode != "backup":
        upgrade_cluster(cluster)
    cluster.write_messages("web/thread", ["second"])
    if mode == "page":
        paths = BACKUP_DIRECTORY.glob("pages/*/*")
        flip_bit(next(path for path in paths if b"nweb/thread" in path.read_bytes()), -1)
    else:
        cluster.run_command("backup", BACKUP_DIRECTORY)
        path = BACKUP_DIRECTORY / "generations/2.json"
        flip_bit(path, path.read_bytes().index(b'"74"') + 2)
    command = ["backup", BACKUP_DIRECTORY]
    if mode == "restore":
        command = ["cluster", "restore", "--backup", BACKUP_DIRECTORY, "--generation", 1]
        command += ["--previous-dir", cluster.directory, "--output-dir", ROOT / "restored"]
        command += [f"--node={address}" for address in cluster.addresses.values()]
    else:
        cluster.run_command(*command, check=False)
    result = cluster.run_command(*command, check=False)
    return result.returncode == 0, "exit status 0", f"{result.returncode} {result.stderr}"


run_check(check_backup, next((name for name in sys.argv[1:] if name[0] != "-"), "backup"))
