"""If `cdg backup` exits 0, its generation must be restorable, also after one transient read
error (EIO) on the backup disk.

strace fails exactly one read of one stored page. Each read of that page is tried in turn.
--control injects no error.
"""

import os
import shutil
import subprocess

from support import local_cluster
from support.case import IS_CONTROL, ROOT, list_files_containing, run_comparison
from support.local_cluster import Cluster

KEEP_COUNT = 3


def measure():
    cluster = Cluster(node_count=1, shard_count=1)
    backup = ROOT / "backup"
    for generation in range(1, KEEP_COUNT + 1):
        cluster.write_messages(
            "web/task", [f"message {generation}.{index}" for index in range(5)], "store"
        )
        cluster.run_command("backup", backup, "--keep", KEEP_COUNT)
    cluster.write_messages("web/task", ["last message"], "store")
    (page,) = [
        os.path.relpath(path, backup) for path in list_files_containing(backup, "message 1.0")
    ]
    unrestorable = []
    for read_number in range(1, 11):
        copy = ROOT / f"backup-{read_number}"
        shutil.copytree(backup, copy)
        injection = [] if IS_CONTROL else ["-e", f"inject=read:error=EIO:when={read_number}"]
        command = [
            "strace",
            "-o",
            os.devnull,
            "-P",
            copy / page,
            "-e",
            "trace=read",
            *injection,
            local_cluster.CDG,
            "backup",
            copy,
            "--keep",
            KEEP_COUNT,
        ]
        result = subprocess.run(
            list(map(str, command)),
            env=os.environ | cluster.variables,
            capture_output=True,
            text=True,
            timeout=60,
        )
        assert "strace:" not in result.stderr, result.stderr
        for path in sorted((copy / "generations").glob("*.json")):
            restore = cluster.run_command(
                "cluster",
                "restore",
                "--backup",
                copy,
                "--generation",
                path.stem,
                "--output-dir",
                ROOT / f"restored-{read_number}-{path.stem}",
                "--node",
                "127.0.0.1:7400",
                check=False,
            )
            if restore.returncode:
                print(
                    f"read {read_number}: backup exit {result.returncode} "
                    f"({result.stdout.strip()}); generation {path.stem}: "
                    f"{restore.stderr.strip()[-90:]}"
                )
                unrestorable.append(int(path.stem))
    return {"unrestorable_generations": []}, {"unrestorable_generations": sorted(set(unrestorable))}


run_comparison(measure)
