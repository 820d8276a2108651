"""The CPU time and memory of processes."""

import contextlib
import os
import resource
from pathlib import Path

# Linear growth gives a ratio of at most 10 for ten times the input, and quadratic growth up to 100.
MAX_CPU_RATIO = 20


def get_cpu_s(process_id):
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def get_memory_mib(process_id, field="VmHWM"):
    lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{field}:")) // 1024


def list_worker_ids(subcommand):
    """Return the process IDs of the nodes' workers that run `cdg SUBCOMMAND`."""
    process_ids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if path.read_text().split("\0")[1:2] == [subcommand]:
                process_ids.append(int(path.parent.name))
    return process_ids


def measure_cpu_time(run):
    """Return the user CPU seconds of the child processes for which `run` waits."""
    start_s = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    run()
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_s


def compare_cpu_times(measure, small_count, unit):
    """Call `measure` with `small_count` and ten times that. Return the result for `run_check`."""
    small_s, large_s = measure(small_count), measure(10 * small_count)
    # Shorter times are within the noise of the CPU accounting.
    ratio = large_s / max(small_s, 0.1)
    return (
        ratio <= MAX_CPU_RATIO,
        f"at most {MAX_CPU_RATIO} times the CPU time for 10 times the {unit}",
        f"{small_s:.2f} s for {small_count} and {large_s:.2f} s for {10 * small_count}",
    )
