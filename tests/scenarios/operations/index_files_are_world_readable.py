"""A node's files have mode 0600. --control starts the node with umask 077 instead of 022."""

import os
import stat
from pathlib import Path

from support.case import IS_CONTROL, ROOT, list_files_containing, run_comparison, wait_until
from support.local_cluster import Cluster
from support.operations import replace_text
from support.releases import stop_nodes

WORD = "confidentialword"


def is_readable_by_others(path, root):
    directories = [directory for directory in path.parents if directory.is_relative_to(root)]
    return bool(path.stat().st_mode & stat.S_IROTH) and all(
        directory.stat().st_mode & stat.S_IXOTH for directory in directories
    )


def measure():
    os.umask(0o077 if IS_CONTROL else 0o022)
    cluster = Cluster()
    # The documented replacement of a disk: a new, empty data directory.
    stop_nodes(cluster, 1)
    data_directory = ROOT / "new-disk"
    data_directory.mkdir()
    replace_text(
        cluster.directory / "node-1/cdg.toml",
        'data_directory = "data"',
        f'data_directory = "{data_directory}"',
    )
    cluster.start_nodes(1)
    cluster.write_messages("web/task", [f"a prompt with a {WORD}"])
    assert wait_until(lambda: list_files_containing(data_directory / "index", WORD)), (
        "the prompt is not indexed"
    )
    paths = [Path(path) for path in list_files_containing(data_directory, WORD)]
    return {"world_readable": []}, {
        "world_readable": [
            str(path.relative_to(data_directory))
            for path in paths
            if is_readable_by_others(path, data_directory)
        ]
    }


run_comparison(measure)
