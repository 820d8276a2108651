"""A fork adds lines, deletes one of them, and is merged with a conflict. Its side of the
conflict still has the deleted line.

With --control, the fork writes its final text in one edit.
"""

import json

from support.case import IS_CONTROL, ROOT, run_check
from support.engine import create_checkout
from support.local_cluster import Cluster

DELETED_LINE = "    drop_all_tables()\n"


def format_source(body):
    return f"def migrate():\n{body}    return True\n"


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=1)
    checkout, fork = create_checkout(cluster, {"a.py": format_source("")}), ROOT / "fork"
    cluster.run_command("fork", "--branch", "subagent", fork, cwd=checkout)

    def record_body(directory, body):
        (directory / "a.py").write_text(format_source(body))
        cluster.run_command("sync", cwd=directory)

    record_body(checkout, "    add_column()\n")
    if not IS_CONTROL:
        record_body(fork, "    create_index()\n" + DELETED_LINE)
    record_body(fork, "    create_index()\n")
    assert (
        cluster.run_command("merge", "--markers", "subagent", cwd=checkout, check=False).returncode
        == 1
    ), "the merge has no conflict"
    marked_text = (checkout / "a.py").read_text()
    listing = cluster.run_command("conflicts", "--json", cwd=checkout, check=False).stdout
    assert "create_index" in marked_text and "create_index" in listing, (marked_text, listing)
    print(marked_text)
    locations = [
        name
        for name, text in [("the markers on disk", marked_text), ("cdg conflicts", listing)]
        if DELETED_LINE.strip() in text
    ]
    return (
        not locations,
        f"the fork's side without {DELETED_LINE.strip()}, which the fork deleted",
        f"it in {json.dumps(locations)}",
    )


run_check(check_behavior)
