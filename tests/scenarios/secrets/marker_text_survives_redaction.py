"""A secret was on one side of a conflict that was resolved with markers. After the next thread
starts, `cdg redact --text` must erase it from the repository. --control merges without markers.
"""

import time
from pathlib import Path

from support.case import IS_CONTROL, ROOT, list_files_containing, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

SECRET = "Qm7xT2pLw9Rk4ZsB"


def compute_results():
    cluster = Cluster(node_count=1)
    alice = Checkout("alice", cluster.variables, {"main.py": "import os\nKEY = None\nrun()\n"})
    alice.run_cdg("init", "--thread", "shop/first")
    alice.run_cdg("fork", "../task")
    (ROOT / "task/main.py").write_text(f"import os\nKEY = '{SECRET}'\nrun()\n")
    alice.write_file("main.py", "import os\nKEY = 3\nrun()\n")
    alice.run_cdg("merge", "task", *([] if IS_CONTROL else ["--markers"]), check=False)
    alice.write_file("main.py", "import os\nKEY = read_key()\nrun()\n")
    time.sleep(11)  # The retention period of displaced files.
    alice.run_cdg("sync")
    alice.run_cdg("init", "--thread", "shop/second")
    alice.run_cdg("redact", "--text", SECRET)
    alice.run_cdg("sync")
    return [], [Path(path).name for path in list_files_containing(alice.root, SECRET)]


run_comparison(compute_results)
