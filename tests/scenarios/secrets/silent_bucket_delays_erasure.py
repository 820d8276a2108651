"""A silent bucket must not keep a secret readable in a thread that is not archived.

default: archived threads get uploads, and a redacted secret is then typed into a new thread. The
scan, which normally takes about a second, gets 35 s.
imported: `cdg redact --text --no-wait` erases a secret of an imported file. The guide allows it
20 s more than a few, and the check allows 35 s.

In the control the bucket answers.
"""

# /// cases
# default = { duration_s = 50 }
# imported = { duration_s = 45 }
# ///

import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import SECRET, create_repository, read_cluster_files, start_cluster
from support.node_faults import generate_hex_text
from support.object_storage import ObjectStorage, write_archive_settings
from support.operations import restart_cluster, sum_metric

ARCHIVED_NAMES = [f"old-{index}" for index in range(30)]


def compute_results():
    storage, cluster = ObjectStorage("archive"), start_cluster()
    is_imported = "imported" in sys.argv
    for name in ARCHIVED_NAMES:
        cluster.write_messages(f"shop/{name}", [generate_hex_text(30_000)], name)
    if not is_imported:
        cluster.write_messages("shop/redactor", [SECRET], "redactor")
        cluster.run_command("redact", "--store", ROOT / "redactor", "--text", SECRET)
        assert wait_until(lambda: sum_metric(cluster, "cdg_pending_erasures") == 0, 30, 0.5)
    write_archive_settings(cluster, storage.format_settings("archive"))
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_objects") == len(ARCHIVED_NAMES))
    write_archive_settings(cluster, storage.format_settings("archive", idle_seconds=604800))
    restart_cluster(cluster)
    storage.intercept_request = lambda *_: time.sleep(0 if IS_CONTROL else 600)

    if is_imported:
        checkout = create_repository("checkout", {"key": f"{SECRET}\n"})
        checkout.run_shell("cdg init --thread shop/live; cdg sync")
        cluster.start_command("redact", "--no-wait", "--text", SECRET, cwd=checkout.root)
    else:
        for name in ARCHIVED_NAMES:
            cluster.write_messages(f"shop/{name}", ["Continue"], name)
        time.sleep(3)
        with cluster.open_replica("shop/live") as replica:
            replica.call_method("create_file", path="key", text="")
            for offset, character in enumerate(SECRET):
                replica.call_method("edit_file", path="key", splices=[[offset, 0, character]])
                replica.call_method("sync")

    def is_erased():
        return SECRET not in read_cluster_files(cluster, "shop/live")["key"]

    return "erased", "erased" if wait_until(is_erased, 35, 1) else "served"


run_comparison(compute_results)
