"""The first sync of a repository must resume after a cut.

The repository has 30,000 small files. The link carries 200 kB/s, and its connections are cut
every 4 s. --control: they are not cut.
"""

import subprocess
import time

from support.case import IS_CONTROL, ROOT, run_check
from support.network_cluster import Checkout, Cluster
from support.network_paths import generate_text, start_flapping_link, start_thread

TIMEOUT_S = 75


def check_behavior(directory):
    cluster = Cluster(directory)
    author = start_thread(
        directory / "author",
        cluster,
        "shop/task",
        {f"src/{index}.txt": generate_text(40, index) for index in range(30_000)},
    )
    variables, proxies = start_flapping_link(cluster, 200_000, None if IS_CONTROL else 4)
    start_time = time.monotonic()
    try:
        exit_status = (
            Checkout(author.directory, variables)
            .run_command("sync", check=False, timeout=TIMEOUT_S)
            .returncode
        )
    except subprocess.TimeoutExpired:
        exit_status = "none (still running)"
    return (
        exit_status == 0,
        "`cdg sync` to finish after about 20 s and 4 MB",
        f"exit status {exit_status} after {time.monotonic() - start_time:.0f} s and "
        f"{sum(proxy.byte_counts['up'] for proxy in proxies) / 1e6:.1f} MB",
    )


run_check(check_behavior, ROOT)
