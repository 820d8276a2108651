"""The work of merging one splice does not grow with the earlier forks of its file.

The file keeps its length. Work is counted in instructions, so the result does not depend on the
speed or load of the machine. With --control, the earlier forks edit another file.
"""

# /// cases
# default = { duration_s = 30, needs = ["valgrind"] }
# ///

import json
import random
import shutil

from support.case import IS_CONTROL, ROOT, run_check
from support.directories import THREAD
from support.engine import count_instructions
from support.replicas import Replica

FORK_COUNTS, MAX_RATIO = (10, 80), 2.5
LINE_COUNT, REPLACEMENTS_PER_FORK, LATE_FORK_COUNT = 500, 300, 5


def create_store(store, fork_count):
    """Merge `fork_count` large forks, and leave LATE_FORK_COUNT forks of one splice unmerged."""
    generator = random.Random(0)
    text = "".join(generator.randbytes(20).hex() + "\n" for _ in range(LINE_COUNT))
    with Replica(store, THREAD, {}) as replica:
        replica.call_method("create_file", path="other.txt", text=text)
        base = replica.call_method("create_file", path="a.txt", text=text)["version"]

        def create_fork(branch, path, splices):
            replica.call_method("create_branch", branch=branch, version=base, switch=False)
            replica.call_method("edit_file", branch=branch, path=path, splices=splices)

        for index in range(fork_count):
            offsets = generator.choices(range(len(text) - 10), k=REPLACEMENTS_PER_FORK)
            splices = [[offset, 10, generator.randbytes(5).hex()] for offset in offsets]
            create_fork(f"fork-{index}", "other.txt" if IS_CONTROL else "a.txt", splices)
            replica.call_method("merge_branch", branch=f"fork-{index}")
        for index in range(LATE_FORK_COUNT):
            create_fork(f"late-{index}", "a.txt", [[len(text) // 2 + index, 1, "z"]])


def count_merge_instructions(store, branches):
    """Return the instructions of a `cdg rpc` process that merges `branches`."""
    requests = [
        {"jsonrpc": "2.0", "id": 1, "method": "merge_branch", "params": {"branch": branch}}
        for branch in branches
    ]
    input_text = "".join(json.dumps(request) + "\n" for request in requests)
    count, output = count_instructions(
        "rpc", "--store", store, "--thread", THREAD, input_text=input_text
    )
    assert output.count('"result"') == len(branches), output
    return count


def measure_merge(fork_count):
    """Return the instructions of one merge, without those of opening and closing the store."""
    store, copy = ROOT / f"store-{fork_count}", ROOT / f"copy-{fork_count}"
    create_store(store, fork_count)
    shutil.copytree(store, copy)
    branches = [f"late-{index}" for index in range(LATE_FORK_COUNT)]
    difference = count_merge_instructions(store, branches) - count_merge_instructions(
        copy, branches[:1]
    )
    return difference // (LATE_FORK_COUNT - 1)


def check_behavior():
    early_count, late_count = map(measure_merge, FORK_COUNTS)
    return (
        late_count <= MAX_RATIO * early_count,
        f"a ratio of at most {MAX_RATIO} after {FORK_COUNTS} forks",
        f"{early_count} and {late_count} instructions",
    )


run_check(check_behavior)
