"""A cluster, replicas and checkouts on hosts that each have a network namespace."""

import json
import os
import signal
import subprocess
from pathlib import Path

from support.case import CDG, run_checked, wait_until
from support.cluster_commands import ClusterCommands
from support.directories import Directory


def mount_tmpfs(directory, size_mib):
    directory.mkdir(parents=True, exist_ok=True)
    run_checked("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory)


class Host:
    """A network namespace, joined by veth to the routing namespace of this process."""

    def __init__(self, index):
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.ip = f"10.9.{index}.2"
        self.holder = subprocess.Popen(["unshare", "--net", "sleep", "100000"])
        wait_until(
            lambda: (
                os.readlink(f"/proc/{self.holder.pid}/ns/net") != os.readlink("/proc/self/ns/net")
            ),
            10,
            0.005,
        )
        self.prefix = ["nsenter", "-t", str(self.holder.pid), "-n"]
        self.interface = f"veth{index}"
        run_checked(
            "ip",
            "link",
            "add",
            "name",
            self.interface,
            "type",
            "veth",
            "peer",
            "name",
            "eth0",
            "netns",
            self.holder.pid,
        )
        run_checked("ip", "addr", "add", f"10.9.{index}.1/24", "dev", self.interface)
        run_checked("ip", "link", "set", self.interface, "up")
        run_checked(
            *self.prefix,
            "sh",
            "-c",
            f"ip link set lo up; ip addr add {self.ip}/24 dev eth0; ip link set eth0 up; ip "
            f"route add default via 10.9.{index}.1",
        )


def block_packets(source, destination, action="add"):
    run_checked(
        "ip", "rule", action, "from", source.ip, "to", destination.ip, "blackhole", "priority", 100
    )


def cut_links(pairs):
    """Drop packets for each (source, destination) pair. Return a function that restores them."""
    for pair in pairs:
        block_packets(*pair)
    return lambda: [block_packets(*pair, "del") for pair in pairs]


def list_pairs(host, others, direction="both"):
    others = [other for other in others if other is not host]
    return [(host, o) for o in others if direction != "in"] + [
        (o, host) for o in others if direction != "out"
    ]


class Node(Host):
    def __init__(self, index, directory):
        super().__init__(index)
        self.node_id, self.address, self.directory = index, f"{self.ip}:7400", directory
        self.log_path, self.process, self.variables = (
            directory.parent.parent / f"node-{index}.log",
            None,
            {},
        )

    def start_process(self):
        self.process = subprocess.Popen(
            [*self.prefix, CDG, "serve", "--config", str(self.directory / "cdg.toml")],
            stdout=subprocess.DEVNULL,
            stderr=self.log_path.open("ab"),
            env=os.environ | self.variables,
        )

    def kill_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        self.process.wait()


class NetworkCluster(ClusterCommands):
    def __init__(self, directory, shard_count=16, node_count=3, should_start=True):
        self.directory = directory / "cluster"
        self.nodes = [Node(i, self.directory / f"node-{i}") for i in range(1, node_count + 1)]
        run_checked(
            CDG,
            "cluster",
            "init",
            "--output-dir",
            self.directory,
            "--shards",
            shard_count,
            *[a for n in self.nodes for a in ("--node", n.address)],
        )
        self.variables = {
            "CDG_SERVER": ",".join(n.address for n in self.nodes),
            "CDG_TOKEN": (self.directory / "admin.token").read_text().strip(),
        }
        if should_start:
            self.start_nodes()

    def start_nodes(self):
        for node in self.nodes:
            node.start_process()
        self.require_health()

    def find_host(self, thread):
        def query_host():
            address = self.get_status("--thread", thread).get("host")
            return next((n for n in self.nodes if n.address == address), None)

        return wait_until(query_host)


def create_repository(directory, files):
    Directory(directory).create_first_commit(files)
    return directory


class HostCheckout(Directory):
    """A directory on `host`, whose author has its name."""

    def __init__(self, directory, variables, host=None):
        super().__init__(directory)
        self.variables = variables | {"CDG_AUTHOR": directory.name}
        self.prefix = [*(host.prefix if host else []), CDG]

    def run_command(self, *arguments, check=True, **options):
        result = self.run_process([*self.prefix, *arguments], check=False, **options)
        has_conflict = (
            arguments[0] in ("sync", "merge")
            and result.returncode == 1
            and "conflict" in (result.stdout + result.stderr).lower()
        )
        assert not check or result.returncode == 0 or has_conflict, (
            f"cdg {arguments} in {self.root}: {result.stderr}"
        )
        return result

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)
