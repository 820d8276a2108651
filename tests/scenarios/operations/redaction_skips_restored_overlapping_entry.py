"""On a restored cluster, a redaction must erase the text from every node and from new backups.

The host joins a thread's small entries between two pages of a backup. A TCP proxy delays the
request for the second page. --control lets the join happen before the backup.
"""

import contextlib
import socket
import threading
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.restored_secrets import SECRET, THREAD, generate_text, restore_and_redact

FIRST_PAGE_MIN_BYTES = 100_000


def start_delaying_proxy(target):
    """Return its address, an event that is set when the first page arrives, and an event that
    releases later requests.
    """
    listener, has_first_page, is_released = (
        socket.create_server(("127.0.0.1", 0)),
        threading.Event(),
        threading.Event(),
    )

    def copy_bytes(source, destination, is_request):
        byte_count = 0
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                byte_count += len(data)
                if is_request and has_first_page.is_set():
                    is_released.wait()
                elif byte_count > FIRST_PAGE_MIN_BYTES:
                    has_first_page.set()
                destination.sendall(data)

    def accept_clients():
        while True:
            client, server = listener.accept()[0], socket.create_connection(target.split(":"))
            for arguments in [(client, server, True), (server, client, False)]:
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_clients, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}", has_first_page, is_released


def measure():
    cluster = Cluster(shard_count=1)
    address, has_first_page, is_released = start_delaying_proxy(cluster.addresses[1])

    def start_backup():
        process = cluster.start_command("backup", ROOT / "backup", "--server", address)
        assert has_first_page.wait(20), "the backup has read no page"
        return process

    with cluster.open_replica(THREAD, "alice") as replica:
        replica.call_method("connect")
        for text in [
            generate_text(100_000),
            *[f"{SECRET * (index == 0)} {generate_text(1200)}" for index in range(240)],
        ]:
            replica.call_method("append_message", role="user", text=text)
            replica.call_method("sync")
        backup = None if IS_CONTROL else start_backup()
    time.sleep(1)  # The end of the last session starts the join.
    backup = backup or start_backup()
    is_released.set()
    assert backup.wait(60) == 0, backup.stderr.read()
    return restore_and_redact(cluster)


run_comparison(measure)
