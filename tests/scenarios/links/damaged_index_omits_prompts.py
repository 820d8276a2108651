"""One bit of the index is flipped on one of three running nodes. Search must list every prompt,
or report incomplete coverage.

--control flips no bit.
"""

# /// cases
# default = { duration_s = 37 }
# ///

import json
import os
import time
from contextlib import suppress

from support.case import IS_CONTROL, run_check, wait_until
from support.local_cluster import Cluster

THREAD_COUNT, WORD = 24, "zebrafish"


def check_case():
    cluster = Cluster()

    def run_search():
        return json.loads(cluster.run_command("search", WORD, "--limit", 100, "--json").stdout)

    def is_complete(answer):
        return answer["coverage"] == {"missing_shards": [], "pending_thread_count": 0}

    for index in range(THREAD_COUNT):
        cluster.write_messages(f"shop/thread{index}", [f"{WORD} prompt"])
    assert wait_until(lambda: len(run_search()["prompts"]) == THREAD_COUNT), (
        "the prompts are not indexed"
    )
    time.sleep(3)
    path = max(
        cluster.directory.glob("node-1/data/index/*/*.term"), key=lambda path: path.stat().st_size
    )

    def flip_bit(offset):
        # A rebuild of the index deletes the file.
        with suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)

    # The term dictionary is compressed, so each byte is tried in turn, and restored if it has no
    # effect on this search.
    for offset in range(0 if IS_CONTROL else path.stat().st_size):
        if not path.exists():
            break
        flip_bit(offset)
        if len(run_search()["prompts"]) < THREAD_COUNT or not path.exists():
            break
        flip_bit(offset)
    wait_until(lambda: len(run_search()["prompts"]) == THREAD_COUNT, 30)
    answer = run_search()
    actual = f"{len(answer['prompts'])} prompts and coverage {answer['coverage']}"
    return (
        len(answer["prompts"]) == THREAD_COUNT or not is_complete(answer),
        f"{THREAD_COUNT} prompts or incomplete coverage within 30 s",
        actual,
    )


run_check(check_case)
