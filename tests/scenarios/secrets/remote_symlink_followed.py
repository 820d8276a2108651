"""A teammate's thread holds a symlink that leads outside the directory.

attributes: `.gitattributes` leads to a FIFO. Git ignores that symlink; `cdg sync` must finish.
--control leads to a regular file. hooks: `.claude` leads to another directory. `cdg hook
install` must not write there. --control has no symlink.
"""

import os
import sys
from pathlib import Path

from support.case import CDG, IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import Checkout


def compute_results():
    cluster = Cluster(node_count=1)
    alice, bob = (
        Checkout("alice", cluster.variables, {"main.py": "import os\n"}),
        Checkout("bob", cluster.variables),
    )
    alice.run_cdg("init", "--thread", "shop/links")
    alice.run_cdg("sync")
    cluster.run_command("clone", "shop/links", bob.root)
    if sys.argv[1] == "attributes":
        (Path.touch if IS_CONTROL else os.mkfifo)(ROOT / "outside")
        (bob.root / ".gitattributes").symlink_to("../outside")
    else:
        (ROOT / "outside").mkdir()
        if not IS_CONTROL:
            (bob.root / ".claude").symlink_to("../outside")
    bob.run_cdg("sync")
    alice.run_shell(f"timeout 15 '{CDG}' sync", check=False)
    if sys.argv[1] == "hooks":
        alice.run_cdg("hook", "install", check=False)
        return [], os.listdir(ROOT / "outside")
    alice.write_file("main.py", "import sys\n")
    alice.run_shell("timeout 15 git diff")
    return {"has_timed_out": False}, {
        "has_timed_out": alice.run_shell(f"timeout 15 '{CDG}' sync", check=False).returncode == 124
    }


run_comparison(compute_results)
