"""Link shaping, byte counters, site nodes and a TCP proxy with a rate limit."""

import base64
import contextlib
import random
import socket
import threading
import time
from pathlib import Path

from support.case import run_checked, wait_until
from support.network_cluster import HostCheckout, Node, create_repository


def limit_upload(host, rate, queue_ms=100):
    run_checked(
        *host.prefix,
        "tc",
        "qdisc",
        "replace",
        "dev",
        "eth0",
        "root",
        "tbf",
        "rate",
        rate,
        "burst",
        "16k",
        "latency",
        f"{queue_ms}ms",
    )


def limit_download(host, rate, queue_ms=100):
    run_checked(
        "tc",
        "qdisc",
        "replace",
        "dev",
        host.interface,
        "root",
        "tbf",
        "rate",
        rate,
        "burst",
        "32k",
        "latency",
        f"{queue_ms}ms",
    )


def get_traffic_mb(host):
    """Return the megabytes that host has (sent, received)."""
    for line in Path("/proc/self/net/dev").read_text().splitlines():
        name, _, counters = line.partition(":")
        if name.strip() == host.interface:
            return int(counters.split()[0]) / 1e6, int(counters.split()[8]) / 1e6


def generate_text(byte_count, seed=0):
    """Return text that compresses to about 75% of byte_count."""
    return base64.encodebytes(random.Random(seed).randbytes(byte_count * 57 // 77)).decode()


def start_thread(directory, cluster, thread, files, host=None):
    checkout = HostCheckout(create_repository(directory, files), cluster.variables, host)
    checkout.run_command("init", "--thread", thread)
    return checkout


def is_listening(ip, port):
    try:
        socket.create_connection((ip, port), 1).close()
        return True
    except OSError:
        return False


def start_site_node(cluster, index=4, settings=""):
    site = Node(index, cluster.directory / f"node-{index}")
    result = cluster.run_command(
        "cluster",
        "add-node",
        "--no-replicas",
        site.address,
        "--cluster-dir",
        cluster.directory,
        check=False,
    )
    assert result.returncode == 0, result.stderr
    path = site.directory / "cdg.toml"
    path.write_text(settings + "\n" + path.read_text())
    site.start_process()
    assert wait_until(lambda: is_listening(site.ip, 7400), 10), "the site node does not listen"
    return site


def set_limits(cluster, **limits):
    for node in cluster.nodes:
        with (node.directory / "cdg.toml").open("a") as file:
            file.write(
                "\n[limits]\n" + "".join(f"{key} = {value}\n" for key, value in limits.items())
            )


class TcpProxy:
    """Forwards 127.0.0.1:port to target at bytes_per_s in each direction of each connection."""

    def __init__(self, target, bytes_per_s=None):
        self.target, self.bytes_per_s = (
            (target.split(":")[0], int(target.split(":")[1])),
            bytes_per_s,
        )
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.sockets, self.byte_counts = [], {"up": 0, "down": 0}
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(self.target)
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            for arguments in ((client, server, "up"), (server, client, "down")):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, destination, direction):
        try:
            while data := source.recv(8192):
                destination.sendall(data)
                self.byte_counts[direction] += len(data)
                if self.bytes_per_s:
                    time.sleep(len(data) / self.bytes_per_s)
        except OSError:
            pass
        shut_down_sockets([source, destination])

    def cut_connections(self):
        sockets, self.sockets = self.sockets, []
        shut_down_sockets(sockets)


def shut_down_sockets(sockets):
    for connection in sockets:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def start_flapping_link(cluster, bytes_per_s, cut_interval_s):
    """Return the variables of a client behind proxies that cut all connections every
    cut_interval_s (None: never), and the proxies.
    """
    proxies = {node.address: TcpProxy(node.address, bytes_per_s) for node in cluster.nodes}

    def cut_periodically():
        while cut_interval_s:
            time.sleep(cut_interval_s)
            for proxy in proxies.values():
                proxy.cut_connections()

    threading.Thread(target=cut_periodically, daemon=True).start()
    return cluster.variables | {
        "CDG_ADDRESS_MAP": ",".join(
            f"{address}={proxy.address}" for address, proxy in proxies.items()
        )
    }, list(proxies.values())
