"""File systems in image files, power loss, and injected errors of system calls."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

from support.case import ROOT, wait_until
from support.directories import Directory

FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2


class Disk:
    """An ext4 file system with the `options` of mkfs, in an image file."""

    def __init__(self, name="disk", size_mib=64, options=()):
        self.image_path, self.root = ROOT / f"{name}.img", ROOT / name
        subprocess.run(
            ["mkfs.ext4", "-q", "-b", "4096", *options, self.image_path, f"{size_mib}M"],
            check=True,
            capture_output=True,
        )
        self.root.mkdir()
        self.mount_image()

    def mount_image(self):
        subprocess.run(["mount", "-o", "loop", self.image_path, self.root], check=True)

    def flush_writes(self):
        subprocess.run(["sync", "--file-system", self.root], check=True)

    def simulate_power_loss(self):
        """Discard every write that has not reached the image, and mount the image again."""
        descriptor = os.open(self.root, os.O_RDONLY)
        device = os.fstat(descriptor).st_dev
        backing_path = (
            Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
            .read_text()
            .strip()
        )
        assert self.image_path.samefile(backing_path), (
            f"{self.root} is not a mount of {self.image_path}"
        )
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        os.close(descriptor)
        assert wait_until(
            lambda: subprocess.run(["umount", self.root], capture_output=True).returncode == 0
        ), f"{self.root} is busy"
        self.mount_image()


class ThinDisk(Disk):
    """A thinly provisioned volume. While its pool is full, the writeback of new blocks fails,
    and so does their fsync.
    """

    def __init__(self, name="disk", size_mib=64):
        self.pool = Directory(f"{name}-pool")
        self.pool.root.mkdir()
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={size_mib + 1}m", "tmpfs", self.pool.root],
            check=True,
        )
        self.image_path, self.root = self.pool.root / "disk.img", ROOT / name
        subprocess.run(
            ["mkfs.ext4", "-q", "-b", "4096", self.image_path, f"{size_mib}M"],
            check=True,
            capture_output=True,
        )
        subprocess.run(["fallocate", "-l", f"{size_mib}M", self.image_path], check=True)
        self.root.mkdir()
        self.mount_image()

    def fill_pool(self):
        self.flush_writes()
        assert os.path.ismount(self.root) and os.path.ismount(self.pool.root), (
            f"{self.root} or its pool is not mounted"
        )
        subprocess.run(["fstrim", self.root], check=True)
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={self.pool.root}/filler", "bs=64k"], capture_output=True
        )

    def free_pool(self):
        (self.pool.root / "filler").unlink()


def format_injection_prefix(path, system_call, error_name="EIO", occurrence="1"):
    """Return a command prefix under which the `occurrence`-th `system_call` on `path` fails.
    Child programs are unaffected.
    """
    return (
        f"strace -f -b execve -qq -o {ROOT}/trace -P {path} -e trace={system_call} -e "
        f"inject={system_call}:error={error_name}:when={occurrence}"
    )


def format_kill_prefix(fsync_number):
    """Return a command prefix under which the command is killed when a thread starts its
    `fsync_number`-th fsync.
    """
    return (
        f"strace -f -b execve -qq -o {ROOT}/trace -e trace=fsync -e "
        f"inject=fsync:signal=KILL:when={fsync_number}"
    )
