"""A deleted thread must leave a node's disk, also after that node has repaired a damaged block.

One bit is flipped in a segment of node 3 that refers to sealed files. --control restarts node 3
without that.
"""

import time

from support.case import (
    IS_CONTROL,
    ROOT,
    list_files_containing,
    require_trigger,
    run_comparison,
    wait_until,
)
from support.node_faults import (
    generate_incompressible_text,
    get_metrics,
    start_cluster,
    upload_message,
)

SECRET = "q7Zk2vXw9LmT4pRb"


def check_behavior(directory):
    cluster = start_cluster(
        directory, disk_sizes_mib=(200, 200, 200)
    )  # A checkpoint follows each 6 MiB, instead of 64 MiB.
    node = cluster.nodes[2]
    for _ in range(5):
        assert not upload_message(
            directory,
            cluster.variables,
            "web/task",
            generate_incompressible_text(1000) + SECRET + generate_incompressible_text(1_000_000),
        )
    time.sleep(2)
    node.kill_process()
    segments = sorted(
        (node.directory / "data").glob("*.segment"), key=lambda path: path.stat().st_size
    )
    print("segments:", [(path.name, path.stat().st_size) for path in segments])
    if not IS_CONTROL:
        content = bytearray(segments[0].read_bytes())
        content[20] ^= 1
        segments[0].write_bytes(content)
    node.start_process()
    time.sleep(3)
    assert cluster.wait_until_healthy()
    metrics = get_metrics(node)
    require_trigger(
        IS_CONTROL or metrics["cdg_damaged_blocks_total"] + metrics["cdg_disk_repairs_total"],
        "node 3 did not detect the damage",
    )
    cluster.run_command("threads", "delete", "web/task", "--yes", check=True)
    time.sleep(5)
    node.kill_process()
    node.start_process()
    assert cluster.wait_until_healthy()
    wait_until(lambda: not list_files_containing(cluster.directory, SECRET), 20, 0.5)
    print(
        "cdg_pending_erasures:",
        [get_metrics(member)["cdg_pending_erasures"] for member in cluster.nodes],
    )
    paths = [
        path.removeprefix(f"{cluster.directory}/")
        for path in list_files_containing(cluster.directory, SECRET)
    ]
    return "files with deleted text: []", f"files with deleted text: {paths}"


run_comparison(check_behavior, ROOT)
