"""Local stores that the Python client opens, and file systems for them."""

import subprocess

from cdg_client import CdgError, ProcessExitedError, Replica
from support.case import CDG, ROOT

mount_points = []
THREAD = "project/thread"


def open_replica(store, cluster=None, **options):
    """Start `cdg rpc` on `store`, which is relative to the run directory."""
    if cluster:
        options = {
            "server": cluster.variables["CDG_SERVER"],
            "token": cluster.variables["CDG_TOKEN"],
        } | options
    return Replica(ROOT / store, options.pop("thread", THREAD), **{"executable": CDG} | options)


def get_outcome(function, *arguments, **options):
    """Return the result of `function`, or the client error that it raises."""
    try:
        return function(*arguments, **options)
    except (CdgError, ProcessExitedError) as error:
        return error


def run_cdg(*arguments, **options):
    return subprocess.run(
        [CDG, *map(str, arguments)], capture_output=True, text=True, timeout=120, **options
    )


def create_repository(name, files):
    """Create a git repository with one commit of `files`, which maps paths to bytes."""
    directory = ROOT / name
    directory.mkdir()
    for path, content in files.items():
        (directory / path).write_bytes(content)
    for arguments in (["init", "-q"], ["add", "."], ["commit", "-qm", "base"]):
        subprocess.run(
            ["git", "-c", "user.name=test", "-c", "user.email=test@example.invalid", *arguments],
            cwd=directory,
            check=True,
        )
    return directory


def mount_file_system(directory, *arguments):
    directory.mkdir(exist_ok=True)
    subprocess.run(["mount", *map(str, arguments), directory], check=True)
    mount_points.append(directory)
    return directory


def mount_tmpfs(name, size_mib):
    return mount_file_system(ROOT / name, "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs")


def fill_file_system(mount_point):
    """Use all free space of `mount_point`, and return the path of the file that holds it."""
    assert mount_point in mount_points, f"{mount_point} was not mounted by this process"
    path = mount_point / "filler"
    for block_size in ("64k", "1k"):
        subprocess.run(
            [
                "dd",
                "if=/dev/zero",
                f"of={path}",
                f"bs={block_size}",
                "oflag=append",
                "conv=notrunc",
            ],
            capture_output=True,
        )
    return path
