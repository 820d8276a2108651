"""Connections without a token must not make a node allocate memory without a bound.

Each of 20 TLS connections selects the ALPN identifier of links. It opens 9 HTTP/2 streams that
stay silent, and 62 that send 1 MiB each. --control: the same bytes are sent with the ALPN
identifier of clients.
"""

import socket
import ssl
import struct
import time

from support.case import IS_CONTROL, ROOT, run_check
from support.network_cluster import Cluster
from support.network_paths import get_memory_mib

DATA, HEADERS, SETTINGS, END_HEADERS = 0, 1, 4, 4
REQUEST_HEADERS = b"\x83\x87\x84\x01\x04node"  # POST https://node/
CONNECTION_COUNT, MAX_GROWTH_MIB = 20, 400


def encode_frame(kind, flags, stream_id, payload=b""):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream_id) + payload


def check_behavior(directory):
    node, connections = Cluster(directory).nodes[0], []
    context = ssl.create_default_context(cafile=directory / "cluster/ca.pem")
    context.set_alpn_protocols(["cdg" if IS_CONTROL else "cdg-relay"])
    start_mib, start_time = get_memory_mib(node.process), time.monotonic()
    for _ in range(CONNECTION_COUNT):
        connection = context.wrap_socket(
            socket.create_connection((node.ip, 7400), 2), server_hostname=node.ip
        )
        connections.append(connection)
        try:
            connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS, 0, 0))
            connection.recv(4096)
            connection.sendall(
                encode_frame(SETTINGS, 1, 0)
                + b"".join(
                    encode_frame(HEADERS, END_HEADERS, stream_id, REQUEST_HEADERS)
                    for stream_id in range(1, 19, 2)
                )
            )
            time.sleep(0.1)
            for stream_id in range(19, 19 + 2 * 62, 2):
                connection.sendall(
                    encode_frame(HEADERS, END_HEADERS, stream_id, REQUEST_HEADERS)
                    + encode_frame(DATA, 0, stream_id, b"x" * 16384) * 64
                )
        except OSError:
            pass
    growth_mib = get_memory_mib(node.process, "VmHWM") - start_mib
    return (
        growth_mib < MAX_GROWTH_MIB,
        f"the node to grow by under {MAX_GROWTH_MIB} MiB",
        f"{growth_mib} MiB in {time.monotonic() - start_time:.1f} s",
    )


run_check(check_behavior, ROOT)
