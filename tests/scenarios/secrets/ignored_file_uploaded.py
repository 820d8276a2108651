"""A file that git reports as ignored receives a secret, which must not reach the cluster.

untracked: the file was committed, and is then removed from git by `git rm --cached` and ignored.
--control does that before the thread starts. sparse: its `.gitignore` is outside a sparse
checkout, so git reads it from the index. --control has a full checkout. empty: the rule is
appended to an empty `.gitignore`. --control starts with a comment in that file.
"""

import sys
import time

from support.case import IS_CONTROL, run_comparison
from support.directories import read_cluster_files
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

SECRET, PATH = "Qm7xT2pLw9Rk4ZsB", "config/secrets.yml"


def prepare_untracked_file(cluster):
    alice = Checkout("alice", cluster.variables, {PATH: "mail: none\n", "main.py": "import os\n"})
    command = (
        f"git rm -q --cached {PATH} && echo {PATH} > .gitignore && git add .gitignore && git "
        "commit -qm untrack"
    )
    alice.run_shell(command if IS_CONTROL else "true")
    alice.run_cdg("init", "--thread", "shop/setup")
    alice.run_shell("true" if IS_CONTROL else command)
    return alice


def prepare_sparse_checkout(cluster):
    alice = Checkout(
        "alice", cluster.variables, {".gitignore": "secrets.yml\n", "config/main.py": "import os\n"}
    )
    alice.run_shell("true" if IS_CONTROL else "git sparse-checkout set --no-cone /config/")
    alice.run_cdg("init", "--thread", "shop/setup")
    return alice


def prepare_empty_ignore_file(cluster):
    alice = Checkout(
        "alice",
        cluster.variables,
        {".gitignore": "# Rules\n" if IS_CONTROL else "", "config/main.py": "import os\n"},
    )
    alice.run_cdg("init", "--thread", "shop/setup")
    alice.write_file(PATH, "mail: none\n")
    time.sleep(3)  # A scan does not cache the fingerprint of a directory that has just changed.
    alice.run_cdg("sync")
    alice.run_shell("echo secrets.yml >> .gitignore")
    return alice


def compute_results():
    cluster = Cluster(node_count=1)
    alice = {
        "untracked": prepare_untracked_file,
        "sparse": prepare_sparse_checkout,
        "empty": prepare_empty_ignore_file,
    }[sys.argv[1]](cluster)
    alice.run_cdg("sync")
    alice.write_file(PATH, f"mail: {SECRET}\n")
    alice.run_shell(f"git check-ignore {PATH}")
    alice.run_cdg("sync")
    return [], [
        path for path, text in read_cluster_files(cluster, "shop/setup").items() if SECRET in text
    ]


run_comparison(compute_results)
