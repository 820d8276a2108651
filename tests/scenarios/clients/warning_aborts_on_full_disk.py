"""On a full disk `cdg rpc` refuses with `storage`, keeps reading, and writes again when space
returns.

The trigger is that its stderr is redirected to a file on that disk. With --control the file is
on another disk.
"""

import json
import os
import subprocess

from support import local_cluster
from support.case import IS_CONTROL, ROOT, run_check
from support.local_cluster import Cluster
from support.stores import THREAD, fill_file_system, mount_tmpfs


def check_promise():
    cluster, disk = Cluster(node_count=1), mount_tmpfs("disk", 8)
    cluster.write_messages(THREAD, [os.urandom(10_000).hex()])
    with open((ROOT if IS_CONTROL else disk) / "agent.log", "a") as log:
        arguments = ["rpc", "--store", disk / "store", "--thread", THREAD]
        process = local_cluster.start_process(
            arguments,
            cluster.variables,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log,
            cwd=ROOT,
        )

    def call_method(method, **parameters):
        """Return "ok", the error kind, or the exit status."""
        if process.poll() is None:
            print(
                json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}),
                file=process.stdin,
                flush=True,
            )
        if not (line := process.stdout.readline()):
            return f"exit status {process.wait()}"
        return json.loads(line).get("error", {"data": {"kind": "ok"}})["data"]["kind"]

    assert call_method("create_file", path="a.txt", text="saved") == "ok"
    filler = fill_file_system(disk)
    outcomes = [call_method("sync", timeout_ms=5000), call_method("read_file", path="a.txt")]
    filler.unlink()
    outcomes.append(call_method("append_message", role="user", text="after space returned"))
    expected = ["storage", "ok", "ok"]
    return outcomes == expected, f"{expected} for sync, read and write", outcomes


run_check(check_promise)
