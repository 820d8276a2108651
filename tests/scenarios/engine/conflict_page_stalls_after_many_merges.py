"""One page of conflicts takes at most MAX_CPU_TIME_MS after 3,000 subagents have been merged.

Each subagent forks from one base, and `main` merges each. A new process lists the first page.
`appended`: each appends a function, which gives one conflict.
`equal_line`: each adds the same import and edits its own function, so no merge has a conflict.
With --control, each subagent only edits its own function.
"""

# /// cases
# appended = { duration_s = 40, failure = 'got \d{3,} ms' }
# equal_line = { duration_s = 40, failure = 'got \d{3,} ms' }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_check
from support.directories import THREAD
from support.replicas import Replica
from support.resource_usage import get_cpu_s

SUBAGENT_COUNT, BATCH_SIZE, MAX_CPU_TIME_MS = 3000, 100, 400
IS_APPENDED = "appended" in sys.argv and not IS_CONTROL
BASE_TEXT = "import os\n\n" + "".join(
    f"def get_{index}():\n    pass\n    return {index}\n\n" for index in range(SUBAGENT_COUNT)
)


def list_requests(index, base_version):
    branch = f"subagent-{index}"
    splices = [[BASE_TEXT.index(f"return {index}\n") + len("return "), 0, "1 + "]]
    if IS_APPENDED:
        splices = [[len(BASE_TEXT), 0, f"def test_{index}():\n    pass\n\n"]]
    elif not IS_CONTROL:
        splices.append([len("import os\n"), 0, "import re\n"])
    return [
        ("create_branch", {"branch": branch, "version": base_version, "switch": False}),
        ("edit_file", {"branch": branch, "path": "a.py", "splices": splices}),
        ("merge_branch", {"branch": branch}),
    ]


def check_behavior():
    with Replica(ROOT / "store", THREAD, {}) as replica:
        version = replica.call_method("create_file", path="a.py", text=BASE_TEXT)["version"]
        for start in range(0, SUBAGENT_COUNT, BATCH_SIZE):
            indexes = range(start, start + BATCH_SIZE)
            replica.call_batch([item for i in indexes for item in list_requests(i, version)])
    with Replica(ROOT / "store", THREAD, {}) as replica:
        conflicts = replica.call_method("list_conflicts", limit=10)["conflicts"]
        cpu_time_ms = round(1000 * get_cpu_s(replica.process.pid))
    assert len(conflicts) == int(IS_APPENDED), conflicts
    return (
        cpu_time_ms <= MAX_CPU_TIME_MS,
        f"at most {MAX_CPU_TIME_MS} ms of CPU time",
        f"{cpu_time_ms} ms",
    )


run_check(check_behavior)
