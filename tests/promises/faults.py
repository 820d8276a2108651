"""Faults of nodes, caches and the bucket. Each function returns after it has undone its fault."""

import contextlib
import itertools
import random
import re
import shutil
import signal
import socket
import time
from collections.abc import Callable, Iterator

from deployment import CURRENT, PREVIOUS, Deployment, Node, Service
from support.case import run_checked, wait_until
from support.network_cluster import list_pairs

# Concurrent faults may have equal selectors, so each has its own priority.
RULE_PRIORITIES = itertools.count(100)


@contextlib.contextmanager
def drop_packets(selectors: list[str]) -> Iterator[None]:
    priority = next(RULE_PRIORITIES)

    def change_rules(action: str) -> None:
        lines = [f"rule {action} {s} blackhole priority {priority}\n" for s in set(selectors)]
        run_checked("ip", "-batch", "-", input="".join(lines))

    change_rules("add")
    yield
    change_rules("del")


class Faults:
    def __init__(self, deployment: Deployment, generator: random.Random) -> None:
        self.deployment, self.generator, self.nodes = deployment, generator, deployment.nodes
        self.hosts = [*self.nodes, *deployment.witnesses, *deployment.caches, deployment.bucket]

    def wait_for_fault_duration(self) -> None:
        """A voter that is silent for 10 s is demoted."""
        time.sleep(self.generator.choice([0.2, 0.5, 1, 1, 2, 2, 3, 3, 5, 12]))

    def kill_service(self, service: Service) -> None:
        service.stop_process()
        self.wait_for_fault_duration()
        service.start_process()

    def pause_service(self, service: Service) -> None:
        service.process.send_signal(signal.SIGSTOP)
        self.wait_for_fault_duration()
        service.process.send_signal(signal.SIGCONT)

    def cut_service(self, service: Service) -> None:
        others = self.generator.choice(
            [self.hosts, self.nodes, [self.generator.choice(self.nodes)]]
        )
        direction = self.generator.choice(["both", "both", "in", "out"])
        pairs = list_pairs(service, others, direction)
        with drop_packets([f"from {source.ip} to {target.ip}" for source, target in pairs]):
            self.wait_for_fault_duration()

    def reboot_all_nodes(self, _: Node) -> None:
        for node in self.nodes:
            node.counters.update(node.read_metrics())
        for node in self.nodes:
            node.process.kill()
        for node in self.nodes:
            node.process.wait()
            shutil.rmtree(node.marker_directory)
            node.start_process()

    def empty_disk(self, node: Node) -> None:
        self.deployment.require_health()
        node.stop_process()
        shutil.rmtree(node.directory / "data")
        node.start_process()
        self.deployment.require_health()

    def delay_peer_connections(self, node: Node) -> None:
        """Drop the packets of half of the peer connections, so that other lanes overtake them."""
        for _ in range(6):
            sockets = run_checked(*node.prefix, "ss", "-Htn", "state", "established")
            ports = re.findall(r":(\d+)\s+\S+:7401\b", sockets)
            ports = self.generator.sample(ports, len(ports) // 2)
            with drop_packets([f"from {node.ip} ipproto tcp sport {port}" for port in ports]):
                time.sleep(self.generator.uniform(0.1, 0.8))
            time.sleep(0.1)

    def stall_handshakes(self, node: Node) -> None:
        """Open connections that send only the start of a TLS record."""
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            for port in [7400, 7401, 7402] * 60:
                connection = stack.enter_context(socket.create_connection((node.ip, port), 2))
                connection.sendall(b"\x16\x03\x01\x02\x00\x01")
            time.sleep(2)

    def restart_node(self, node: Node) -> None:
        node.stop_process(signal.SIGTERM)
        node.start_process()
        assert wait_until(node.is_ready, 90), f"{node.name} is not ready after 90 s"

    def list_service_faults(self) -> list[Callable[[Service], None]]:
        return [self.kill_service, self.pause_service, self.cut_service]

    def list_node_faults(self) -> list[Callable[[Node], None]]:
        return [
            *(*self.list_service_faults(), self.delay_peer_connections) * 2,
            *(self.reboot_all_nodes, self.empty_disk, self.stall_handshakes),
        ]

    def upgrade_cluster(self) -> None:
        """Upgrade all nodes, roll them back, upgrade them again, and finish."""
        for release in (CURRENT, PREVIOUS, CURRENT):
            for node in self.generator.sample(self.nodes, len(self.nodes)):
                self.delay_peer_connections(self.generator.choice(self.nodes))
                node.release = release
                self.restart_node(node)
        self.deployment.require_command("cluster", "upgrade", "--finish")
