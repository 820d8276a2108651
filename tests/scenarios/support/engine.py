"""Pipelined RPC requests, instruction counts, and a checkout that uses a cluster's variables."""

import json
import random
import re
import subprocess
import threading

from support.case import CDG, ROOT, run_checked


def send_pipelined(replica, requests):
    """Send each (method, parameters) of the list requests without waiting, and return the
    responses.
    """

    def write_requests():
        for method, parameters in requests:
            request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}
            replica.process.stdin.write(json.dumps(request).encode() + b"\n")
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


def write_line_edits(replica, file_count, edit_count):
    """Create `file_count` files, and replace a random line of each `edit_count` times.

    Return the version after the first half of the files.
    """
    generator, line_count, requests = random.Random(0), 10, []
    lines = [generator.randbytes(10).hex() + "\n" for _ in range(1000)]
    for index in range(file_count):
        path = f"file-{index}"
        splices = [
            [generator.randrange(line_count) * len(line), len(line), line]
            for line in generator.choices(lines, k=edit_count)
        ]
        requests.append(("create_file", {"path": path, "text": "".join(lines[:line_count])}))
        requests.append(("edit_file", {"path": path, "splices": splices}))
    return send_pipelined(replica, requests)[file_count - 1]["result"]["version"]


def count_read_instructions(store, thread, version):
    """Return the instructions of a new process that answers `read_files` at `version`.

    `store` is mounted read-only, so that the process saves no snapshots.
    """
    run_checked("mount", "--bind", "-o", "ro", store, store)
    request = {"jsonrpc": "2.0", "id": 1, "method": "read_files", "params": {"version": version}}
    count, output = count_instructions(
        "rpc", "--store", store, "--thread", thread, input_text=json.dumps(request) + "\n"
    )
    assert "result" in json.loads(output), output
    return count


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
