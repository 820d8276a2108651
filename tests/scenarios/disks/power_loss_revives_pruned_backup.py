"""No erased data outlives its pruned generation.

A thread is deleted, and `cdg backup --keep 1` prunes the generation that held it. The power of
the backup machine fails after the command has exited. With --control, all writes are flushed
before the power loss.
"""

# /// cases
# default = { duration_s = 1, needs = ["loop devices"] }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, start_cluster
from support.disks import Disk


def check_promise():
    cluster, disk = start_cluster(), Disk()
    backup_directory = disk.root / "backup"
    cluster.write_messages(THREAD, ["the staging passphrase is violet-otter"])
    cluster.run_command("backup", backup_directory, "--keep", 1)
    cluster.run_command("threads", "delete", THREAD, "--yes")
    cluster.run_command("backup", backup_directory, "--keep", 1)
    if IS_CONTROL:
        disk.flush_writes()
    disk.simulate_power_loss()
    if not (backup_directory / "generations/1.json").exists():
        return True, "generation 1 stays pruned", "that"
    texts = cluster.restore_backup("restored", backup_directory, "--generation", 1).read_messages(
        THREAD
    )
    return False, "generation 1 stays pruned", f"it restores the deleted thread: {texts}"


run_check(check_promise)
