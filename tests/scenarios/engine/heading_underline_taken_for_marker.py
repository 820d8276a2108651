"""While a file has conflict markers, its user adds a heading with the underline `=======`
outside them. That line is not recorded, and `cdg resolve` then deletes it from the disk.

With --control, the heading and its underline have 8 characters.
"""

from support.case import IS_CONTROL, ROOT, run_check
from support.engine import create_checkout
from support.local_cluster import Cluster

TITLE = "Licenses" if IS_CONTROL else "License"
SECTION = f"\n{TITLE}\n{'=' * len(TITLE)}\nMIT\n"


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=1)
    checkout, fork = (
        create_checkout(cluster, {"README.rst": "Version 1\n\nUsage.\n"}),
        ROOT / "fork",
    )
    path = checkout / "README.rst"
    cluster.run_command("fork", fork, cwd=checkout)
    path.write_text("Version 2\n\nUsage.\n")
    (fork / "README.rst").write_text("Release 1\n\nUsage.\n")
    cluster.run_command("merge", "--markers", "fork", cwd=checkout, check=False)
    assert "<<<<<<<" in path.read_text(), "the merge wrote no markers"
    path.write_text(path.read_text() + SECTION)
    cluster.run_command("sync", cwd=checkout)
    cluster.run_command("resolve", "README.rst", cwd=checkout)
    cluster.run_command("sync", cwd=checkout)
    return (
        path.read_text().endswith(SECTION),
        f"the file to end with {SECTION!r}",
        f"{path.read_text()!r}",
    )


run_check(check_behavior)
