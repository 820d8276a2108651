"""An independent reader of backup directories, and actions during a backup."""

import io
import json
import signal

from support.case import require_trigger, wait_until
from support.node_faults import generate_hex_text
from support.operations import list_shard_threads

PUT_TAG, DELETE_TAG, CHANGES_TAG = 0, 1, 0xFF
DIGEST_BYTES = 32


def read_varint(stream):
    value, shift = 0, 0
    while (byte := stream.read(1)[0]) >= 0x80:
        value, shift = value | (byte & 0x7F) << shift, shift + 7
    return value | byte << shift


def read_page(directory, digest):
    content, entries = (directory / "pages" / digest[:2] / digest).read_bytes(), {}
    if content[0] == CHANGES_TAG:
        entries = read_page(directory, content[1 : 1 + DIGEST_BYTES].hex())
        content = content[1 + DIGEST_BYTES :]
    stream = io.BytesIO(content[2:])  # After the version and the purge flag.
    for _ in range(read_varint(stream)):
        tag, key = stream.read(1)[0], stream.read(read_varint(stream))
        if tag == DELETE_TAG:
            entries.pop(key, None)
            continue
        operand = stream.read(read_varint(stream))
        if tag == PUT_TAG:
            entries[key] = operand
        else:
            entries = {other: entries[other] for other in entries if not key <= other < operand}
    return entries


def read_backup_entries(directory):
    """Return the values of the latest generation, by shard and key."""
    path = max(directory.glob("generations/*.json"), key=lambda path: int(path.stem))
    return {
        (shard, key): value
        for shard, pages in enumerate(json.loads(path.read_text())["shards"])
        for page in pages
        for key, value in read_page(directory, page["digest"]).items()
    }


def run_during_backup(cluster, directory, action):
    """Call `action` while a backup has copied the logs of shard 0, and not yet those of shard 1.

    The backup is paused meanwhile, which stands for the hours that a large shard takes.
    """
    [thread] = list_shard_threads(cluster, "bulk", 1, 1)
    cluster.write_messages(thread, [generate_hex_text(4 << 20) for _ in range(20)])
    backup = cluster.start_command("backup", directory, "--timeout", "300s")
    list_path = directory / "unfinished.jsonl"

    def count_pages():
        return list_path.read_text().count("[1,") if list_path.exists() else 0

    assert wait_until(lambda: count_pages() >= 40, 60, 0.001)
    backup.send_signal(signal.SIGSTOP)
    require_trigger(count_pages() < 120, "the backup has nearly ended")
    action()
    backup.send_signal(signal.SIGCONT)
    assert backup.wait(90) == 0, backup.stderr.read()
