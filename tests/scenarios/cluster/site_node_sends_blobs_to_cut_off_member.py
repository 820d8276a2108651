"""Blobs sync through a site node while two of three members are healthy.

Member 1, which the site node has used, is cut off from the other members. The site node still
reaches all three. A clone with the administrator token must finish. With the argument `user`, a
running `cdg watch` with a user's token must upload binary files within 15 s. --control cuts off
member 3.
"""

# /// cases
# default = { duration_s = 25 }
# user = { duration_s = 15 }
# ///

import os
import subprocess
import sys
import time

from support.case import CDG, IS_CONTROL, ROOT, run_check, wait_until
from support.network_cluster import NetworkCluster, create_repository, cut_links, list_pairs
from support.network_paths import start_site_node

THREAD, MAX_DELAY_S = "project/thread", 15


def check_promise():
    cluster = NetworkCluster(ROOT, shard_count=6)
    site = start_site_node(cluster)
    direct, variables = {"CDG_SERVER": cluster.nodes[1].address}, {"CDG_SERVER": site.address}
    time.sleep(3)  # Leadership moves to the preferred nodes.
    threads = (f"{THREAD}-{index}" for index in range(100))
    thread = next(name for name in threads if cluster.find_host(name) is cluster.nodes[1])
    if "user" in sys.argv:
        variables |= cluster.create_token("user", "project=write")
    author, reader = create_repository(ROOT / "author", {"a.txt": "base\n"}), ROOT / "reader"
    cluster.run_command("init", "--thread", thread, cwd=author)
    cluster.run_command("sync", cwd=author)
    cluster.run_command("clone", thread, reader, variables=variables)
    if "user" in sys.argv:
        subprocess.Popen(
            [CDG, "watch"], cwd=reader, env=os.environ | variables, stdout=subprocess.DEVNULL
        )
        time.sleep(2)
    cut_links(list_pairs(cluster.nodes[2 if IS_CONTROL else 0], cluster.nodes))
    if "user" not in sys.argv:
        time.sleep(15)
        cluster.run_command("clone", thread, ROOT / "direct", variables=direct)
        result = cluster.run_command(
            "clone", thread, ROOT / "clone", variables=variables, check=False
        )
        return result.returncode == 0, "a clone", f"status {result.returncode} {result.stderr}"
    start = time.monotonic()
    for index in range(12):
        (reader / f"{index}.bin").write_bytes(b"\0\xff" + os.urandom(100))

    def has_files():
        cluster.run_command("sync", cwd=author, variables=direct)
        return len(list(author.glob("*.bin"))) == 12

    wait_until(has_files, 90, 0.5)
    delay_s = time.monotonic() - start
    return delay_s < MAX_DELAY_S, f"an upload within {MAX_DELAY_S} s", f"{delay_s:.0f} s"


run_check(check_promise)
