"""One flipped bit in the `format_version` of a manifest must give only a warning.

--control flips a bit of the cluster ID instead.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster


def compute_results():
    cluster = Cluster()
    cluster.write_messages("web/task", ["first"])
    command = ("backup", ROOT / "backup")
    cluster.run_command(*command)
    cluster.run_command(*command)
    path = ROOT / "backup/generations/2.json"
    content = bytearray(path.read_bytes())
    field = b'"cluster_id":"' if IS_CONTROL else b'"format_version":'
    content[content.index(field) + len(field)] ^= 4
    path.write_bytes(content)
    results = [cluster.run_command(*command, check=False) for _ in range(3)]
    print(results[-1].stderr)
    return [0, 0, 0], [result.returncode for result in results]


run_comparison(compute_results)
