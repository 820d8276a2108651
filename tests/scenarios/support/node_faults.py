"""Nodes with small disks or delayed links, and their metrics."""

import base64
import contextlib
import itertools
import os
import queue
import random
import shutil
import socket
import ssl
import threading
import time
import urllib.request

from support.case import run_checked
from support.network_cluster import NetworkCluster, mount_tmpfs
from support.replicas import Replica, RpcError

mount_points = []


def start_cluster(directory, node_count=3, shard_count=6, disk_sizes_mib=()):
    """Start a cluster. Node i gets a tmpfs of disk_sizes_mib[i - 1] MiB, if that is given."""
    cluster = NetworkCluster(directory, shard_count, node_count, should_start=False)
    for node, size_mib in zip(cluster.nodes, disk_sizes_mib, strict=False):
        staging_directory = shutil.move(node.directory, directory / "staging")
        mount_tmpfs(node.directory, size_mib)
        mount_points.append(node.directory)
        run_checked("cp", "-a", f"{staging_directory}/.", node.directory)
        shutil.rmtree(staging_directory)
    cluster.start_nodes()
    time.sleep(2)  # Leadership moves to the preferred nodes.
    return cluster


def get_metrics(node):
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}),
        urllib.request.HTTPSHandler(context=ssl._create_unverified_context()),
    )
    lines = opener.open(f"https://{node.ip}:7402/metrics", timeout=5).read().decode().splitlines()
    return {
        line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
        for line in lines
        if line.startswith("cdg_")
    }


def get_conditions(cluster, node):
    return next(entry for entry in cluster.get_status()["nodes"] if entry["id"] == node.node_id)[
        "conditions"
    ]


def get_free_mib(node):
    status = os.statvfs(node.directory)
    return status.f_bavail * status.f_frsize / 2**20


def reduce_free_space(node, free_mib):
    assert node.directory in mount_points, f"{node.directory} is not a tmpfs of this case"
    run_checked(
        "fallocate",
        "-l",
        int((get_free_mib(node) - free_mib) * 2**20),
        node.directory / "filler.tmp",
    )


def generate_text(byte_count):
    return base64.b64encode(random.randbytes(byte_count * 3 // 4)).decode()


def generate_hex_text(byte_count):
    """Return text that compresses to about `byte_count` bytes."""
    return os.urandom(byte_count).hex()


def upload_message(directory, variables, thread, text, timeout_ms=20000):
    """Sync text from a new store, and delete the store. Return the RpcError, or None."""
    store = directory / f"store-{random.getrandbits(48):x}"
    replica = Replica(store, thread, variables)
    replica.call_method("append_message", role="user", text=text)
    result = replica.try_method("sync", timeout_ms=timeout_ms)
    replica.kill_process()
    shutil.rmtree(store)
    return result if isinstance(result, RpcError) else None


def download_messages(directory, variables, thread):
    replica = Replica(directory / f"store-{random.getrandbits(48):x}", thread, variables)
    replica.call_method("sync", timeout_ms=20000)
    texts = [message["text"] for message in replica.call_method("list_messages")["messages"]]
    replica.kill_process()
    return texts


def start_delay_proxy(listen_address, node, get_delay_s):
    """Forward TCP to node. get_delay_s(is_to_node, read_index) gives the delay of each read;
    order and content are kept.
    """

    def forward_bytes(source, destination, is_to_node):
        pending = queue.Queue()

        def send_when_due():
            with contextlib.suppress(OSError):
                while True:
                    due_time, data = pending.get()
                    time.sleep(max(0, due_time - time.monotonic()))
                    if not data:
                        return destination.shutdown(socket.SHUT_WR)
                    destination.sendall(data)

        threading.Thread(target=send_when_due, daemon=True).start()
        for read_index in itertools.count():
            data = b""
            with contextlib.suppress(OSError):
                data = source.recv(1 << 16)
            pending.put((time.monotonic() + get_delay_s(is_to_node, read_index), data))
            if not data:
                return

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection((node.ip, 7400))
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=forward_bytes, args=(source, destination, source is client), daemon=True
                ).start()

    host, port = listen_address.split(":")
    listener = socket.create_server((host, int(port)))
    threading.Thread(target=accept_connections, daemon=True).start()


def generate_incompressible_text(character_count):
    """Return text whose UTF-8 bytes are almost uniform, so that zstd stores it verbatim and grep
    finds a substring.
    """
    ranges = random.choices(
        [(1, 0x80), (0x80, 0x800), (0x800, 0xD800), (0xE000, 0x10000), (0x10000, 0x110000)],
        [127, 30, 13, 2, 4],
        k=character_count,
    )
    return "".join(chr(random.randrange(*bounds)) for bounds in ranges)
