"""No search finds erased text, and every later prompt is indexed, although the index worker or its
node is killed around each redaction and deletion. An argument that is a number is the seed.
"""

# /// cases
# default = { duration_s = 60 }
# ///

import json
import os
import random
import signal
import sys
import threading
import time
from pathlib import Path

from support.case import ROOT, run_comparison, wait_until
from support.local_cluster import Cluster

RANDOM = random.Random(next((int(text) for text in sys.argv[1:] if text.isdigit()), 1))
ROUND_COUNT = 5


def kill_worker(cluster):
    for path in Path(f"/proc/{cluster.nodes[1].pid}/task").glob("*/children"):
        for process_id in map(int, path.read_text().split()):
            if b"index" in Path(f"/proc/{process_id}/cmdline").read_bytes():
                os.kill(process_id, signal.SIGKILL)


def compute_results():
    cluster, errors, erased_words = Cluster(node_count=1, shard_count=2), [], []
    words = {f"web/{index}": f"word{index}x" for index in range(2 * ROUND_COUNT)}
    for thread, word in words.items():
        cluster.write_messages(thread, [f"prompt {word}"], word)

    def is_indexed():
        result = cluster.run_command("search", "prompt", "--json", check=False)
        errors.extend(word for word in erased_words if word in result.stdout)
        prompts = json.loads(result.stdout or "{}").get("prompts", [])
        return len(prompts) == len(words) and all(word in result.stdout for word in words.values())

    assert wait_until(is_indexed, 120, 0.2), "the first prompts are not indexed"
    for index in range(ROUND_COUNT):
        # A backup starts an epoch, and the worker saves its cursors every 10 s.
        cluster.run_command("backup", ROOT / "backup")
        time.sleep(RANDOM.choice([0, 11]))
        killer = threading.Timer(RANDOM.uniform(0, 0.8), kill_worker, [cluster])
        killer.start()
        erased_words += [words.pop(f"web/{2 * index}"), words.pop(f"web/{2 * index + 1}")]
        with cluster.open_replica(f"web/{2 * index}", erased_words[-2]) as replica:
            [message] = replica.call_method("list_messages")["messages"]
        store = ROOT / erased_words[-2]
        cluster.run_command("redact", "--store", store, "--message", message["message"])
        cluster.run_command("threads", "delete", f"web/{2 * index + 1}", "--yes")
        words[f"web/new{index}"] = f"new{index}x"
        cluster.write_messages(f"web/new{index}", [f"prompt new{index}x"])
        killer.join()
        if index % 2:
            cluster.run_command("backup", ROOT / "backup")
            cluster.kill_nodes()
            cluster.start_nodes(1)
        if not wait_until(is_indexed, 120, 0.1):
            errors.append(f"round {index} is not indexed")
    assert "restarting the index process" in (cluster.directory / "1.log").read_text()
    return [], errors


run_comparison(compute_results)
