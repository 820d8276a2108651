"""Searches a restored cluster and its backups for a redacted secret."""

import base64
import os
import re
import subprocess
import time
from pathlib import Path

from support.case import ROOT, wait_until
from support.operations import read_metrics
from support.releases import stop_nodes

THREAD, SECRET = "web/task", "made-up-secret-4f9a1c77"
ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"


def contains_secret(directory):
    """Search the files, and the start of each zstd frame in them."""
    for path in filter(Path.is_file, directory.rglob("*")):
        content = path.read_bytes()
        frames = (
            content[match.start() : match.start() + 200_000]
            for match in re.finditer(re.escape(ZSTD_MAGIC), content)
        )
        if SECRET.encode() in content or any(
            SECRET.encode()
            in subprocess.run(["zstd", "-dc"], input=frame, capture_output=True).stdout
            for frame in frames
        ):
            return True
    return False


def generate_text(byte_count):
    return base64.b64encode(os.urandom(byte_count * 3 // 4)).decode()


def restore_and_redact(cluster):
    """Return the expected and the actual list of the directories and answers that hold SECRET
    after its redaction.
    """
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    assert SECRET in "".join(cluster.read_messages(THREAD)), "the restored thread lacks the secret"
    time.sleep(2)
    cluster.run_command("redact", "--store", ROOT / "alice", "--text", SECRET)
    time.sleep(10)
    assert wait_until(
        lambda: all(
            read_metrics(cluster, node_id)["cdg_pending_erasures"] == 0 for node_id in cluster.nodes
        ),
        60,
    ), "erasures are pending"
    cluster.run_command("backup", ROOT / "new-backup")
    answers = {
        "new replica": "".join(cluster.read_messages(THREAD, "reader")),
        "cdg search": cluster.run_command("search", "--json", "4f9a1c77").stdout,
    }
    stop_nodes(cluster)
    assert contains_secret(ROOT / "backup"), (
        "the search does not find the secret in the first backup"
    )
    directories = [*sorted(cluster.directory.glob("node-*")), ROOT / "new-backup", ROOT / "reader"]
    return [], [path.name for path in directories if contains_secret(path)] + [
        name for name, answer in answers.items() if SECRET in answer
    ]
