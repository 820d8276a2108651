"""A TLS cluster, a bucket and caches, each on a host with its own network namespace."""

import json
import os
import re
import ssl
import subprocess
import urllib.request
from collections import Counter
from pathlib import Path

from support.case import BINARIES, ROOT, run_checked, wait_until
from support.network_cluster import Host

CURRENT, PREVIOUS = "current", "0.3.1"
# The nodes' certificates have the cluster's own authority.
TLS_CONTEXT = ssl.create_default_context()
TLS_CONTEXT.check_hostname, TLS_CONTEXT.verify_mode = False, ssl.CERT_NONE
OPENER = urllib.request.build_opener(
    urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=TLS_CONTEXT)
)


def send_request(url: str, method: str = "GET", body: bytes | None = None) -> str | None:
    """Return the response's body, or None after an error."""
    try:
        with OPENER.open(urllib.request.Request(url, body, method=method), timeout=3) as response:
            return response.read().decode()
    except OSError:
        return None


class Service(Host):
    """One process on its own host."""

    def __init__(self, index: int, name: str) -> None:
        super().__init__(index)
        self.name, self.directory = name, ROOT / name
        self.process: subprocess.Popen[bytes] | None = None

    def spawn_process(self, arguments: list[str], variables: dict[str, str]) -> None:
        self.directory.mkdir(exist_ok=True)
        with (ROOT / f"{self.name}.log").open("ab") as log:
            self.process = subprocess.Popen(
                [*self.prefix, *arguments],
                stdout=log,
                stderr=log,
                cwd=self.directory,
                env={"PATH": os.environ["PATH"], "HOME": str(self.directory)} | variables,
            )

    def stop_process(self, signal_number: int = 9) -> None:
        assert self.process.poll() is None, f"{self.name} exited with {self.process.returncode}"
        self.process.send_signal(signal_number)
        self.process.wait()


class Cache(Service):
    def start_process(self) -> None:
        options = f"--listen 0.0.0.0:7410 --advertise {self.ip}:7410 --peers 10.9.0.0/16"
        self.spawn_process([BINARIES[CURRENT], "cache", *options.split()], {})


class Bucket(Service):
    def start_process(self) -> None:
        self.directory.mkdir(exist_ok=True)
        credentials = [{"accessKey": "test-key", "secretKey": "test-secret"}]
        identity = {"name": "cdg", "credentials": credentials, "actions": ["Admin"]}
        (self.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        options = f"""server -dir=. -ip={self.ip} -master.telemetry=false
            -master.electionTimeout=200ms -master.heartbeatInterval=50ms
            -master.volumeSizeLimitMB=1024 -volume.max=100 -volume.minFreeSpace=1MiB
            -volume.preStopSeconds=0 -filer.localSocket=filer.sock -s3 -s3.config=s3.json
            -s3.port.iceberg=0 -s3.localSocket=s3.sock"""
        # SeaweedFS names its sockets in /tmp by their ports, which concurrent runs share.
        script = 'mount --bind . /tmp && cd /tmp && exec weed "$@"'
        prefix = ["unshare", "--mount", "sh", "-c", script, "sh"]
        self.spawn_process([*prefix, *options.split()], {"HOME": "/tmp"})

    def create_bucket(self) -> None:
        status_url = f"http://{self.ip}:9333/dir/status"
        bucket_url = f"http://{self.ip}:8888/buckets/threads/"
        # A write before the master knows the volume server blocks for minutes.
        assert wait_until(lambda: ":8080" in (send_request(status_url) or ""), 60)
        assert wait_until(lambda: send_request(bucket_url, "POST") is not None, 60)
        assert wait_until(lambda: send_request(bucket_url + "probe", "PUT", b"content"), 60)

    def format_settings(self) -> str:
        return (
            f'endpoint = "http://{self.ip}:8333"\nbucket = "threads"\n'
            'access_key_id = "test-key"\nsecret_access_key = "test-secret"\n'
            "idle_seconds = 1\ndeletion_delay_seconds = 5\n"
        )


class Node(Service):
    def __init__(self, index: int, release: str, cores: list[int]) -> None:
        super().__init__(index, f"node-{index}")
        self.directory, self.address = ROOT / "cluster" / self.name, f"{self.ip}:7400"
        self.release, self.cores, self.marker_directory = release, cores, ROOT / f"run-{index}"
        self.counters: Counter[str] = Counter()
        limit = "tc qdisc add dev eth0 root tbf rate 300mbit burst 256k latency 50ms"
        run_checked(*self.prefix, *limit.split())

    def start_process(self) -> None:
        path = self.directory / "cdg.toml"
        limits = "\n[limits]\nhead_view_min_deltas = 1000\n"
        config = path.read_text().replace(limits, "")
        path.write_text(config + limits if self.release == CURRENT else config)
        self.marker_directory.mkdir(exist_ok=True)
        affinity = ["taskset", "-c", ",".join(map(str, self.cores))]
        self.spawn_process(
            [*affinity, BINARIES[self.release], "serve", "--config", str(path)],
            {"RUNTIME_DIRECTORY": str(self.marker_directory)},
        )

    def read_metrics(self) -> dict[str, float]:
        text = send_request(f"https://{self.ip}:7402/metrics") or ""
        return {name: float(value) for name, value in re.findall(r"(?m)^cdg_(\w+) (\S+)", text)}

    def stop_process(self, signal_number: int = 9) -> None:
        """Add the process's metrics to `counters`, because a restart resets them."""
        self.counters.update(self.read_metrics())
        super().stop_process(signal_number)

    def is_ready(self) -> bool:
        return send_request(f"https://{self.ip}:7402/readyz") is not None


class Deployment:
    def __init__(self, release: str, core_counts: list[int], shard_count: int) -> None:
        cores = sorted(os.sched_getaffinity(0)) * 8
        self.nodes = [
            Node(index + 1, release, cores[2 * index :][:count])
            for index, count in enumerate(core_counts)
        ]
        self.witnesses: list[Node] = []
        self.caches = [Cache(20 + index, f"cache-{index}") for index in range(3)]
        self.bucket = Bucket(30, "bucket")
        self.directory: Path = ROOT / "cluster"
        addresses = [f"--node={node.address}" for node in self.nodes]
        options = ["--output-dir", self.directory, "--shards", shard_count, *addresses]
        run_checked(BINARIES[release], "cluster", "init", *options)
        self.variables = {
            "CDG_SERVER": ",".join(node.address for node in self.nodes),
            "CDG_TOKEN": (self.directory / "admin.token").read_text().strip(),
        }
        for service in (self.bucket, *self.caches):
            service.start_process()
        self.bucket.create_bucket()
        for directory in (self.directory, *(node.directory for node in self.nodes)):
            (directory / "archive.toml").touch(0o600)
            (directory / "archive.toml").write_text(self.bucket.format_settings())
        for node in self.nodes:
            node.start_process()
        self.require_health()

    def run_command(
        self, *arguments: object, token: str | None = None
    ) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [BINARIES[CURRENT], *map(str, arguments)],
            env=self.variables | ({"CDG_TOKEN": token} if token else {}),
            capture_output=True,
            text=True,
        )

    def require_command(self, *arguments: object, token: str | None = None) -> str:
        """Repeat the command until it succeeds, and return its output."""
        for _ in range(6):
            result = self.run_command(*arguments, token=token)
            if result.returncode == 0:
                return result.stdout.strip()
        raise AssertionError(f"cdg {arguments}: {result.stderr}")

    def is_healthy(self) -> bool:
        return self.run_command("cluster", "status", "--check", "--timeout=3s").returncode == 0

    def require_health(self) -> None:
        assert wait_until(self.is_healthy, 90, 0.3), "the cluster is not healthy after 90 s"

    def add_witness(self) -> None:
        witness = Node(4, CURRENT, self.nodes[0].cores)
        options = ["--witness", witness.address, "--cluster-dir", self.directory]
        self.require_command("cluster", "add-node", *options)
        witness.start_process()
        self.witnesses.append(witness)
        self.require_health()
