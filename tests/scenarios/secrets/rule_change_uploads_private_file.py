"""Alice has a private file that predates the thread. She does not edit or add it after its rule
changes, so its clear text must not reach the cluster.

negation: a teammate's edit adds `config/.gitignore` with `!*.key`. --control removes the rule
from the root's `.gitignore` instead. move: she runs `git mv config settings`, so the anchored
rule no longer matches. --control has no ignore rule at all. filter: it has an uncommitted edit,
a teammate without the git-crypt key empties `.gitattributes`, and she starts her next thread.
--control keeps the attribute.
"""

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import read_cluster_files
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

SECRET, MODE = "Qm7xT2pLw9Rk4ZsB", sys.argv[1]


def compute_results():
    cluster, thread = Cluster(node_count=1), "shop/first"
    has_rule = MODE == "negation" or (MODE == "move" and not IS_CONTROL)
    alice = Checkout(
        "alice",
        cluster.variables,
        {
            ".gitignore": "/config/master.key\n" if has_rule else "*.log\n",
            "config/main.py": "import os\n",
        },
    )
    alice.write_file("config/master.key", SECRET + "\n")
    if MODE == "filter":
        alice.run_shell(
            "git-crypt init && echo '*.key filter=git-crypt' > .gitattributes && git add -A && "
            "git commit -qm encrypt"
        )
    alice.run_cdg("init", "--thread", thread)
    if MODE == "filter":
        alice.write_file("config/master.key", SECRET + "\nuncommitted\n")
    alice.run_cdg("sync")
    assert SECRET not in str(read_cluster_files(cluster, thread))
    bob = Checkout("bob", cluster.variables)
    cluster.run_command("clone", thread, bob.root)
    if MODE == "negation":
        bob.write_file(
            *((".gitignore", "*.log\n") if IS_CONTROL else ("config/.gitignore", "!*.key\n"))
        )
    elif MODE == "filter":
        bob.write_file(
            ".gitattributes", "*.key filter=git-crypt\n# Comment\n" if IS_CONTROL else ""
        )
    else:
        alice.run_shell("git mv config settings")
    bob.run_cdg("sync")
    alice.run_cdg("sync")
    if MODE == "filter":
        thread = "shop/second"
        alice.run_cdg("init", "--thread", thread)
    alice.run_cdg("sync")
    return [], [
        path for path, text in read_cluster_files(cluster, thread).items() if SECRET in text
    ]


run_comparison(compute_results)
