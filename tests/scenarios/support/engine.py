"""Pipelined RPC requests, instruction counts, and a checkout that uses a cluster's variables."""

import json
import re
import subprocess
import threading

from support.case import CDG, ROOT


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


def count_instructions(*arguments, input_text=""):
    """Run `cdg` with `arguments` under valgrind. Return its instruction count and its output."""
    result = subprocess.run(
        ["valgrind", "--tool=cachegrind", "--cache-sim=no", CDG, *arguments],
        input=input_text,
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stderr
    return int(re.search(r"I +refs: +([\d,]+)", result.stderr)[1].replace(",", "")), result.stdout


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
