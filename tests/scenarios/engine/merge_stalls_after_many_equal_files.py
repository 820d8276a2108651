"""The cost of a merge grows at most linearly with the earlier forks that created the same file.

Each subagent forks from one base, and creates its own module and an equal `pkg/__init__.py`.
`main` merges each without a conflict. With --control, the second file has a path of its own.
"""

# /// cases
# default = { duration_s = 40, failure = 'got [\d.]+ and [\d.]+ ms of CPU time a merge' }
# ///

from support.case import IS_CONTROL, ROOT, run_check
from support.directories import THREAD
from support.replicas import Replica
from support.resource_usage import get_cpu_s

BATCH_SIZE, EARLY_COUNT, LATE_COUNT = 50, 150, 600
# A linear cost grows by 4.6 between the two batches. Less than MIN_CPU_TIME_MS a merge is no stall.
MAX_RATIO, MIN_CPU_TIME_MS = 8, 10


def list_requests(index, base_version):
    branch = f"subagent-{index}"
    shared_path = f"pkg_{index}/__init__.py" if IS_CONTROL else "pkg/__init__.py"
    return [
        ("create_branch", {"branch": branch, "version": base_version, "switch": False}),
        ("create_file", {"branch": branch, "path": shared_path, "text": "# Package\n"}),
        ("create_file", {"branch": branch, "path": f"pkg/m{index}.py", "text": f"x = {index}\n"}),
        ("merge_branch", {"branch": branch}),
    ]


def check_behavior():
    cpu_times_ms = {}
    with Replica(ROOT / "store", THREAD, {}) as replica:
        version = replica.call_method("create_file", path="a.py", text="main()\n")["version"]
        process_id = replica.process.pid
        for end in range(BATCH_SIZE, LATE_COUNT + 1, BATCH_SIZE):
            start_s, indexes = get_cpu_s(process_id), range(end - BATCH_SIZE, end)
            replica.call_batch([item for i in indexes for item in list_requests(i, version)])
            cpu_times_ms[end] = round(1000 * (get_cpu_s(process_id) - start_s)) / BATCH_SIZE
        assert replica.call_method("list_conflicts")["conflicts"] == []
    early_ms, late_ms = cpu_times_ms[EARLY_COUNT], cpu_times_ms[LATE_COUNT]
    return (
        late_ms <= max(MAX_RATIO * early_ms, MIN_CPU_TIME_MS),
        f"a ratio of at most {MAX_RATIO} after {EARLY_COUNT} and {LATE_COUNT} forks",
        f"{early_ms} and {late_ms} ms of CPU time a merge",
    )


run_check(check_behavior)
