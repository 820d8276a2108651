"""A client uses the proxy that its environment names, or fails with the reason.

Only the proxy can reach the node, except for `socks`, where a direct connection would succeed.

all_proxy: ALL_PROXY names an HTTP proxy.
https: HTTPS_PROXY names an https:// proxy with a password.
socks: ALL_PROXY names a SOCKS proxy. The sync must fail, and succeed once NO_PROXY has the host.
--control names an HTTP proxy in HTTPS_PROXY.
"""

# /// cases
# all_proxy = { duration_s = 3, needs = ["openssl"] }
# https = { duration_s = 3, needs = ["openssl"] }
# socks = { duration_s = 3, needs = ["openssl"] }
# ///

import asyncio
import base64
import contextlib
import socket
import ssl
import sys
import threading

from support.case import IS_CONTROL, ROOT, run_comparison
from support.certificates import SuppliedCluster, create_authority, issue_certificate
from support.replicas import RpcError

CREDENTIALS = "alice:password"


async def copy_stream(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()


def start_connect_proxy(node_address, tls_context):
    """Start a proxy that connects every tunnel to `node_address`, and return its port."""
    listener = socket.create_server(("127.0.0.1", 0))

    async def serve_client(reader, writer):
        head = await reader.readuntil(b"\r\n\r\n")
        assert head.startswith(b"CONNECT ") and base64.b64encode(CREDENTIALS.encode()) in head
        node_reader, node_writer = await asyncio.open_connection(*node_address.split(":"))
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(copy_stream(reader, node_writer), copy_stream(node_reader, writer))

    async def serve_forever():
        server = await asyncio.start_server(serve_client, sock=listener, ssl=tls_context)
        await server.serve_forever()

    threading.Thread(target=asyncio.run, args=[serve_forever()], daemon=True).start()
    return listener.getsockname()[1]


def sync_message(cluster, variables):
    with cluster.open_replica("shop/task", variables=variables) as replica:
        replica.call_method("append_message", role="user", text="hello")
        try:
            replica.call_method("sync", timeout_ms=15_000)
        except RpcError as error:
            return str(error)
        return "synced"


def compute_results(case_name):
    authority = create_authority("authority")
    cluster, tls_context = SuppliedCluster(authority), None
    # A client never proxies 127.0.0.1. Nothing listens on these ports of 127.0.0.2.
    pairs = [f"{a}={a.replace('127.0.0.1', '127.0.0.2')}" for a in cluster.addresses.values()]
    variables = {"CDG_ADDRESS_MAP": ",".join(pairs), "NO_PROXY": "", "HTTPS_PROXY": ""}
    if case_name == "socks":
        variables["CDG_ADDRESS_MAP"] = variables["CDG_ADDRESS_MAP"].replace(
            "127.0.0.2", "[::ffff:127.0.0.1]"
        )
        variables["ALL_PROXY"] = f"socks5://{CREDENTIALS}@127.0.0.1:1"
        error = str(sync_message(cluster, variables))
        is_clear = "SOCKS" in error and "NO_PROXY" in error and CREDENTIALS not in error
        return (True, "synced"), (is_clear, sync_message(cluster, variables | {"NO_PROXY": "::/0"}))
    if case_name == "https":
        issue_certificate(authority, ROOT / "proxy")
        tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls_context.load_cert_chain(ROOT / "proxy/node.pem", ROOT / "proxy/node.key")
    port = start_connect_proxy(cluster.addresses[1], tls_context)
    name = "ALL_PROXY" if case_name == "all_proxy" else "HTTPS_PROXY"
    variables[name] = f"{'https' if tls_context else 'http'}://{CREDENTIALS}@127.0.0.1:{port}"
    return "synced", sync_message(cluster, variables)


run_comparison(compute_results, "control" if IS_CONTROL else sys.argv[1])
