"""A cluster on loopback."""

import itertools
import os
import random
import socket
from pathlib import Path

from support.case import ROOT, require_trigger
from support.cluster_commands import ClusterCommands, start_process
from support.replicas import Replica, RpcError

allocated_ports = set()


def allocate_address():
    """Return a loopback address with three consecutive free ports."""
    for port in random.sample(range(20000, 32000, 3), 200):
        try:
            for offset in range(3):
                with socket.socket() as listener:
                    listener.bind(("127.0.0.1", port + offset))
        except OSError:
            continue
        if port not in allocated_ports:
            allocated_ports.add(port)
            return f"127.0.0.1:{port}"
    raise RuntimeError("no free port")


class Cluster(ClusterCommands):
    def __init__(
        self,
        name="cluster",
        node_count=3,
        shard_count=6,
        addresses=None,
        restore_options=None,
    ):
        self.directory, self.nodes = ROOT / name, {}
        self.addresses = dict(
            enumerate(addresses or [allocate_address() for _ in range(node_count)], 1)
        )
        self.variables = {"CDG_SERVER": ",".join(self.addresses.values())}
        command = (
            ["restore", *restore_options] if restore_options else ["init", "--shards", shard_count]
        )
        self.run_command(
            "cluster",
            *command,
            "--output-dir",
            self.directory,
            *[f"--node={a}" for a in self.addresses.values()],
        )
        self.variables["CDG_TOKEN"] = (self.directory / "admin.token").read_text().strip()
        if "--drill" in (restore_options or []):
            self.variables["CDG_TOKEN"] = "drill-" + self.variables["CDG_TOKEN"]
        self.start_nodes(*self.addresses)
        self.require_health()

    def start_nodes(self, *node_ids, **options):
        for node_id in node_ids:
            log = (self.directory / f"{node_id}.log").open("a")
            self.nodes[node_id] = start_process(
                ["serve", "--config", self.directory / f"node-{node_id}/cdg.toml"],
                stdout=log,
                stderr=log,
                **options,
            )

    def kill_nodes(self, *node_ids):
        for node_id in node_ids or list(self.nodes):
            self.nodes[node_id].kill()
            self.nodes.pop(node_id).wait()

    def remove_restart_marker(self, node_id):
        """Give a stopped node the state that it has after a reboot."""
        data_directory = (self.directory / f"node-{node_id}/data").resolve()
        links = Path(f"/dev/shm/cdg-{os.geteuid()}").glob("*.data")
        [link] = [link for link in links if link.resolve() == data_directory]
        link.with_suffix("").unlink()

    def add_witness(self):
        node_id = len(self.addresses) + 1
        self.addresses[node_id] = address = allocate_address()
        self.run_command(
            "cluster", "add-node", "--witness", address, "--cluster-dir", self.directory
        )
        self.start_nodes(node_id)
        self.require_health()

    def restore_backup(self, name, backup_directory, *options):
        self.kill_nodes()
        return Cluster(
            name,
            addresses=list(self.addresses.values()),
            restore_options=[
                "--backup",
                backup_directory,
                "--previous-dir",
                self.directory,
                *options,
            ],
        )

    def open_replica(self, thread, store=None, variables=None):
        return Replica(
            ROOT / (store or f"store-{random.getrandbits(48):x}"),
            thread,
            self.variables | (variables or {}),
        )

    def write_messages(self, thread, texts, store=None):
        """Save and sync each text, then end the client process."""
        with self.open_replica(thread, store) as replica:
            for text in texts:
                replica.call_method("append_message", role="user", text=text)
                replica.call_method("sync")

    def read_messages(self, thread, store=None, variables=None):
        """Return the message texts after one sync, of a new store by default, or the RpcError."""
        with self.open_replica(thread, store, variables) as replica:
            try:
                replica.call_method("sync", timeout_ms=8000)
                return replica.list_texts()
            except RpcError as error:
                return error


def select_thread_apart_from_shard_0(cluster):
    """Return a thread of five nodes, and the two that are not its own, but shard 0's majority."""
    replicas = {shard["shard"]: set(shard["replicas"]) for shard in cluster.get_status()["shards"]}
    shards = [shard for shard in replicas if len(replicas[0] - replicas[shard]) == 2]
    require_trigger(shards, "every shard shares two nodes with shard 0")
    for index in itertools.count():
        thread = f"project/{index}"
        if (shard := cluster.get_status("--thread", thread)["shard"]) in shards:
            break
    other_ids = [
        node for node, address in cluster.addresses.items() if address not in replicas[shard]
    ]
    return thread, other_ids
