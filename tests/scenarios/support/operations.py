"""Users with their own tokens, and requests to a node's HTTP port."""

import ssl
import subprocess
import urllib.error
import urllib.request

from support.case import ROOT
from support.local_cluster import allocate_address

GIT_IDENTITY = ["-c", "user.name=alice", "-c", "user.email=alice@example.test"]


def request_http(cluster, node_id, path, token=None):
    """Return the status code and the body; the code is 0 if the connection fails."""
    host, port = cluster.addresses[node_id].rsplit(":", 1)
    request = urllib.request.Request(
        f"https://{host}:{int(port) + 2}{path}",
        headers={"Authorization": f"Bearer {token}"} if token else {},
    )
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    try:
        with urllib.request.urlopen(request, context=context, timeout=20) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, str(error)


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
