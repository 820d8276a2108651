"""A checkout that merges two received tips must read each transcript a bounded number of times.

Two writers insert concurrently after each line of one file, in random order. Each insertion has its
own tool message, and the messages together exceed the chunk cache. Work is counted in the bytes
that `cdg sync` reads, so the result does not depend on the speed or load of the machine. With
--control, the writers insert in the order of the lines.
"""

# /// cases
# default = { duration_s = 5 }
# ///

import random
import re

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository, start_cluster

LINE_COUNT, MESSAGE_BYTES, MAX_RATIO = 300, 100_000, 4
WRITER_NAMES = ("first", "second")
LINES = [f"value_{index} = compute({index})\n" for index in range(LINE_COUNT)]


def write_insertions(replica, name):
    generator, lengths = random.Random(name), [len(line) for line in LINES]
    indexes = list(range(LINE_COUNT))
    if not IS_CONTROL:
        generator.shuffle(indexes)
    for index in indexes:
        result = replica.call_method(
            "append_message",
            role="tool",
            text=generator.randbytes(MESSAGE_BYTES // 2).hex(),
            external_id=f"{name}-{index}",
        )
        line = f"{name}({index})\n"
        splices = [[sum(lengths[: index + 1]), 0, line]]
        replica.call_method("edit_file", path="app.py", splices=splices, cause=result["message"])
        lengths[index] += len(line)


def check_behavior():
    cluster, directory = start_cluster(), create_repository("owner", {"app.py": "".join(LINES)})
    directory.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    with cluster.open_replica(THREAD) as first, cluster.open_replica(THREAD) as second:
        for replica in (first, second):
            replica.call_method("sync")
        for replica, name in zip((first, second), WRITER_NAMES, strict=True):
            write_insertions(replica, name)
        for replica in (first, second):
            replica.call_method("sync")
    # The shell's counters include those of the children for which it has waited.
    output = directory.run_shell("cdg sync; cat /proc/$$/io").stdout
    read_bytes = int(re.search(r"^rchar: (\d+)", output, re.MULTILINE)[1])
    insertions = [f"{name}({index})\n" for name in WRITER_NAMES for index in range(LINE_COUNT)]
    disk_lines = directory.read_file("app.py").splitlines(keepends=True)
    assert sorted(disk_lines) == sorted(LINES + insertions), "app.py lacks or repeats a line"
    max_bytes = MAX_RATIO * len(insertions) * MESSAGE_BYTES
    return read_bytes <= max_bytes, f"at most {max_bytes} bytes read", f"{read_bytes} bytes read"


run_check(check_behavior)
