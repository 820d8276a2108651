"""Users with their own tokens, and requests to a node's HTTP port."""

import itertools
import json
import ssl
import subprocess
import urllib.error
import urllib.request

from support.case import ROOT
from support.local_cluster import allocate_address
from support.replicas import RpcError

GIT_IDENTITY = ["-c", "user.name=alice", "-c", "user.email=alice@example.test"]


def get_http_address(address):
    host, port = address.rsplit(":", 1)
    return f"{host}:{int(port) + 2}"


def create_opener(cluster, *handlers):
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    return urllib.request.build_opener(urllib.request.HTTPSHandler(context=context), *handlers)


def send_http_request(cluster, address, path, token=None, body=None, timeout_s=20):
    """Return the status code and the body. `address` is the node's client address."""
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    if body is not None:
        headers["Content-Type"], body = "application/json", json.dumps(body).encode()
    request = urllib.request.Request(f"https://{get_http_address(address)}{path}", body, headers)
    try:
        with create_opener(cluster).open(request, timeout=timeout_s) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def request_http(cluster, node_id, path, token=None):
    """Return the status code and the body; the code is 0 if the connection fails."""
    try:
        return send_http_request(cluster, cluster.addresses[node_id], path, token)
    except OSError as error:
        return 0, str(error)


def query_viewer(cluster, address, thread, method, token=None, **parameters):
    """`token` defaults to the administrator's."""
    body = {"thread": thread, "method": method, **parameters}
    token = token or cluster.variables["CDG_TOKEN"]
    return send_http_request(cluster, address, "/api/query", token, body, timeout_s=60)


def run_git(directory, *arguments):
    return subprocess.run(
        ["git", *GIT_IDENTITY, *map(str, arguments)],
        cwd=directory,
        check=True,
        capture_output=True,
        text=True,
    ).stdout


def create_repository(name, files):
    directory = ROOT / name
    directory.mkdir()
    for path, text in files.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_text(text)
    run_git(directory, "init", "-q", "-b", "main")
    run_git(directory, "add", ".")
    run_git(directory, "commit", "-qm", "Initial commit")
    return directory


def create_user(cluster, name, role="web=write"):
    """Return a function that runs `cdg` in a directory with a new token of the user `name`."""
    variables = cluster.create_token(name, role) | {"CDG_AUTHOR": name}
    return lambda directory, *arguments, **options: cluster.run_command(
        *arguments, cwd=directory, variables=variables, **options
    )


def replace_text(path, old_text, new_text):
    assert old_text in path.read_text(), f"{path} lacks {old_text!r}"
    path.write_text(path.read_text().replace(old_text, new_text))


def read_metrics(cluster, node_id):
    status, body = request_http(cluster, node_id, "/metrics")
    lines = body.splitlines() if status == 200 else []
    return {
        line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
        for line in lines
        if not line.startswith("#")
    }


def add_node(cluster, *options):
    node_id = max(cluster.addresses) + 1
    address = cluster.addresses[node_id] = allocate_address()
    cluster.run_command(
        "cluster", "add-node", address, "--cluster-dir", cluster.directory, *options
    )
    cluster.start_nodes(node_id)
    return node_id


def sum_metric(cluster, name):
    return sum(read_metrics(cluster, node_id).get(name, 0) for node_id in cluster.nodes)


def restart_cluster(cluster):
    """Restart every node, which empties the caches."""
    node_ids = list(cluster.nodes)
    cluster.kill_nodes()
    cluster.start_nodes(*node_ids)
    cluster.require_health()


def is_thread_readable(cluster, thread, texts):
    """Return whether a new store downloads exactly the messages `texts`."""
    with cluster.open_replica(thread) as replica:
        result = replica.try_method("sync", timeout_ms=5000)
        return not isinstance(result, RpcError) and replica.list_texts() == texts


def list_shard_threads(cluster, project, shard, thread_count):
    """Return the first `thread_count` names of `project` that belong to `shard`."""
    names = (f"{project}/{index}" for index in range(100 * thread_count))
    names = (name for name in names if cluster.get_status("--thread", name)["shard"] == shard)
    return list(itertools.islice(names, thread_count))


def list_audit_events(cluster, *options):
    """Return the (user, action, thread) of each event that `cdg audit` prints with `options`."""
    lines = cluster.run_command("audit", "--json", *options).stdout.splitlines()
    return [(event["user"], event["action"], event["thread"]) for event in map(json.loads, lines)]
