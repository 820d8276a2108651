"""Supplied certificates, proxies and rolling restarts."""

import shutil
import socket
import subprocess

from support.case import ROOT, wait_until
from support.local_cluster import Cluster, allocate_address
from support.operations import get_http_address, request_http
from support.releases import stop_nodes

KEY_OPTIONS = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]


def run_openssl(*arguments, prefix=()):
    subprocess.run([*prefix, "openssl", *map(str, arguments)], check=True, capture_output=True)


def create_authority(name):
    """Return the path of the new authority's certificate."""
    path = ROOT / f"{name}.pem"
    run_openssl(
        "req",
        "-x509",
        *KEY_OPTIONS,
        "-days",
        900,
        "-subj",
        f"/CN={name}",
        "-keyout",
        path.with_suffix(".key"),
        "-out",
        path,
    )
    return path


def issue_certificate(authority, directory, lifetime_s=None):
    """Write node.pem and node.key for 127.0.0.1 to `directory`. The default lifetime is 90 days."""
    directory.mkdir(exist_ok=True)
    prefix = [] if lifetime_s is None else ["faketime", "-f", f"{lifetime_s - 90 * 86400}"]
    run_openssl(
        "req",
        "-x509",
        *KEY_OPTIONS,
        "-days",
        90,
        "-subj",
        "/CN=node",
        "-addext",
        "subjectAltName=IP:127.0.0.1",
        "-addext",
        "basicConstraints=CA:FALSE",
        "-CA",
        authority,
        "-CAkey",
        authority.with_suffix(".key"),
        "-keyout",
        directory / "node.key",
        "-out",
        directory / "node.pem",
        prefix=prefix,
    )


class SuppliedCluster(Cluster):
    """A cluster from `cdg cluster init --supply-certificates`."""

    def __init__(self, authority, shard_count=6):
        self.directory, self.nodes = ROOT / "cluster", {}
        self.addresses = {node_id: allocate_address() for node_id in (1, 2, 3)}
        self.variables = {
            "CDG_SERVER": ",".join(self.addresses.values()),
            "CDG_CA_FILE": str(self.directory / "ca.pem"),
        }
        self.run_command(
            "cluster",
            "init",
            "--supply-certificates",
            "--shards",
            shard_count,
            "--output-dir",
            self.directory,
            *[f"--node={a}" for a in self.addresses.values()],
        )
        self.variables["CDG_TOKEN"] = (self.directory / "admin.token").read_text().strip()
        shutil.copy(authority, self.directory / "ca.pem")
        for node_id in self.addresses:
            issue_certificate(authority, self.directory / f"node-{node_id}")
            shutil.copy(authority, self.directory / f"node-{node_id}/ca.pem")
        self.start_nodes(*self.addresses)
        self.require_health()


def restart_in_turn(cluster, *node_ids):
    for node_id in node_ids or sorted(cluster.nodes):
        stop_nodes(cluster, node_id)
        cluster.start_nodes(node_id)
        assert wait_until(
            lambda node_id=node_id: request_http(cluster, node_id, "/readyz")[0] == 200, 40
        ), f"node {node_id} is not ready after 40 s"


def start_proxy(command, address):
    subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", int(address.rsplit(":", 1)[1]))) == 0

    assert wait_until(is_listening, 10), f"{command[0]} does not listen on {address}"


def start_load_balancer(addresses):
    """Start HAProxy in TCP mode, with /readyz as its health check, and return its address."""
    address = allocate_address()
    servers = "".join(
        f"  server s{index} {server} check check-ssl verify none inter 500 port "
        f"{get_http_address(server).split(':')[1]}\n"
        for index, server in enumerate(addresses)
    )
    (ROOT / "haproxy.cfg").write_text(
        f"global\n  nbthread 1\n  maxconn 1000\nlisten cdg\n  bind {address}\n  mode tcp\n  "
        "balance roundrobin\n  option httpchk GET /readyz\n"
        f"  timeout connect 2s\n  timeout client 1h\n  timeout server 1h\n{servers}"
    )
    start_proxy(["haproxy", "-f", ROOT / "haproxy.cfg"], address)
    return address


def start_ingress(addresses, authority):
    """Start nginx with a certificate from `authority`, and return its URL."""
    address, directory = allocate_address(), ROOT / "nginx"
    issue_certificate(authority, directory)
    temporary_paths = " ".join(
        f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "scgi", "uwsgi")
    )
    servers = " ".join(f"server {get_http_address(server)} max_fails=0;" for server in addresses)
    (directory / "nginx.conf").write_text(f"""
        daemon off; master_process off; user root; pid nginx.pid; error_log error.log info;
        events {{}}
        http {{
            access_log access.log;
            {temporary_paths}
            ssl_certificate node.pem; ssl_certificate_key node.key; ssl_protocols TLSv1.2 TLSv1.3;
            proxy_http_version 1.1; proxy_ssl_protocols TLSv1.3;
            proxy_set_header Host $http_host;
            proxy_set_header Upgrade $http_upgrade;
            proxy_set_header Connection upgrade;
            upstream nodes {{ {servers} }}
            server {{ listen {address} ssl; location / {{ proxy_pass https://nodes; }} }}
        }}""")
    start_proxy(["nginx", "-p", directory, "-e", "error.log", "-c", "nginx.conf"], address)
    return f"https://{address}"
