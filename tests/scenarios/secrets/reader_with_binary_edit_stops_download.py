"""A directory with only the read role has a local binary file. Each `cdg sync` must exit 1, but
still download the teammate's changes. --control makes the local file a text file.
"""

import os

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

ROUND_COUNT = 5


def compute_results():
    cluster = Cluster()
    alice = Checkout("alice", cluster.variables, {"main.py": "import os\n"})
    reader = Checkout(
        "reader", cluster.variables | cluster.create_token("reader", "shop=read"), origin=alice
    )
    alice.run_cdg("init", "--thread", "shop/images")
    alice.run_cdg("sync")
    reader.run_cdg("clone", "shop/images", ".")
    reader.write_file("screenshot.png", b"text\n" if IS_CONTROL else b"\x89PNG\0")
    downloaded_count = 0
    for index in range(ROUND_COUNT):
        alice.write_file(f"image-{index}.png", b"\x89PNG" + os.urandom(2_000_000))
        alice.run_cdg("sync")
        print(reader.run_cdg("sync", check=False).stderr.strip())
        downloaded_count += (reader.root / f"image-{index}.png").exists()
    for _ in range(ROUND_COUNT):
        reader.run_cdg("sync", check=False)
    print("files after further syncs:", sorted(os.listdir(reader.root)))
    return {"complete_download_count": ROUND_COUNT}, {"complete_download_count": downloaded_count}


run_comparison(compute_results)
