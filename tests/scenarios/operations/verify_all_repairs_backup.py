"""`cdg backup --verify-all` compares every page with the cluster, and replaces each damaged one.

Between the runs, every page of the directory is damaged: a bit flips, or its file is truncated or
removed.
"""

# /// cases
# default = { duration_s = 8 }
# ///

import json
import random

from support.case import ROOT, run_comparison
from support.local_cluster import Cluster

DIRECTORY = ROOT / "backup"


def damage_pages():
    for index, path in enumerate(sorted(DIRECTORY.glob("pages/*/*"))):
        content = path.read_bytes()
        if index % 3 == 0:
            path.unlink()
        else:
            path.write_bytes(content[:-1] + (bytes([content[-1] ^ 1]) if index % 3 == 1 else b""))


def compute_results():
    cluster = Cluster()
    texts = {f"web/{index}": [random.randbytes(2000).hex()] for index in range(12)}
    for thread in texts:
        cluster.write_messages(thread, texts[thread])

    def count_skipped_pages(*options):
        report = json.loads(cluster.run_command("backup", DIRECTORY, "--json", *options).stdout)
        return report["page_count"] - report["scanned_page_count"]

    count_skipped_pages()
    is_skipping = [count_skipped_pages() > 0, count_skipped_pages("--verify-all") > 0]
    damage_pages()
    is_skipping.append(count_skipped_pages("--verify-all") > 0)
    cluster = cluster.restore_backup("restored", DIRECTORY)
    wrong_threads = [thread for thread in texts if cluster.read_messages(thread) != texts[thread]]
    return ([True, False, False], []), (is_skipping, wrong_threads)


run_comparison(compute_results)
