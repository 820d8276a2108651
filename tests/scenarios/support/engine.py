"""Pipelined RPC requests, and a checkout that uses the variables of a cluster."""

import json
import subprocess
import threading

from support.case import ROOT


def send_pipelined(replica, requests):
    """Send each (method, parameters) of the list requests without waiting, and return the
    responses.
    """

    def write_requests():
        for method, parameters in requests:
            print(
                json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}),
                file=replica.process.stdin,
            )
        replica.process.stdin.flush()

    threading.Thread(target=write_requests, daemon=True).start()
    return [json.loads(replica.process.stdout.readline()) for _ in requests]


def create_checkout(cluster, files, thread="project/thread", name="checkout"):
    """Commit files, which maps each path to its text, in a new git repository, and start thread
    there.
    """
    directory = ROOT / name
    directory.mkdir()
    for path, text in files.items():
        (directory / path).write_text(text)
    subprocess.run(
        "git init -q && git add . && git -c user.name=test -c user.email=test@example.com "
        "commit -qm base",
        shell=True,
        cwd=directory,
        check=True,
    )
    cluster.run_command("init", "--thread", thread, cwd=directory)
    return directory
