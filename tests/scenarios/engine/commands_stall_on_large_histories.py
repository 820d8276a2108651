"""`cdg redact --text` ends within 10 s of CPU time after many concurrent replacements of one range.

It had not ended after 100 s, so the result does not depend on the speed or load of the machine.
With the argument `conflicts`, RPC `list_conflicts` runs instead, after equal deletions, or with
`typing` too, after simultaneous keystrokes.
With --control, each replacement follows the previous one.
"""

# /// cases
# default = { duration_s = 10 }
# conflicts = { duration_s = 25 }
# "conflicts typing" = { duration_s = 25, needs = ["faketime"] }
# ///

import glob
import random
import resource
import signal
import subprocess
import sys

from support.case import CDG, IS_CONTROL, ROOT, run_comparison
from support.directories import SECRET, THREAD
from support.engine import send_pipelined
from support.replicas import Replica

ACTOR_COUNT, CPU_LIMIT_S = 60_000 if "conflicts" in sys.argv else 30_000, 10


def limit_cpu_time():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_CPU, (CPU_LIMIT_S, CPU_LIMIT_S + 5))


def compute_results():
    generator, store, requests = random.Random(0), ROOT / "store", []
    variables = {}
    if "typing" in sys.argv:
        # The clock is stopped, so all keystrokes count as simultaneous.
        variables = {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME": "2026-01-01 00:00:00",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
    with Replica(store, THREAD, variables) as replica:
        text = generator.randbytes(200).hex() + SECRET
        base = replica.call_method("create_file", path="a.txt", text=text)["version"]
        for _ in range(ACTOR_COUNT):
            start, end = generator.randrange(100, 135), generator.randrange(136, 171)
            splice = [start, end - start, generator.randbytes(40).hex()[: end - start]]
            if "conflicts" in sys.argv:
                splice = [100, 70, "x" * 70 if IS_CONTROL else ""]
            if "typing" in sys.argv:
                splice = [100, 0, "x"]
            parameters = {
                "path": "a.txt",
                "splices": [splice],
                "version": None if IS_CONTROL else base,
            }
            requests += [("rotate_actor", {}), ("edit_file", parameters)]
        assert all("result" in response for response in send_pipelined(replica, requests))
    arguments = ["redact", "--thread-only", "--text", SECRET]
    if "conflicts" in sys.argv:
        arguments = ["rpc", "--thread", THREAD]
    result = subprocess.run(
        [CDG, *arguments, "--store", store],
        input=b'{"jsonrpc": "2.0", "id": 1, "method": "list_conflicts", "params": {}}\n',
        stdout=subprocess.PIPE,
        preexec_fn=limit_cpu_time,
    )
    assert b'"error"' not in result.stdout, result.stdout
    assert result.returncode in (0, -signal.SIGXCPU), f"exit status {result.returncode}"
    return {"exceeds_cpu_limit": False}, {"exceeds_cpu_limit": result.returncode != 0}


run_comparison(compute_results)
