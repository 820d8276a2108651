"""A teammate redacts a prompt. The next sync must not write the files that are outside a sparse
checkout. --control syncs the prompt without redacting it.
"""

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

SECRET = "Qm7xT2pLw9Rk4ZsB"


def compute_results():
    cluster = Cluster(node_count=1)
    alice = Checkout(
        "alice",
        cluster.variables,
        {"source/main.py": "import os\n"}
        | {f"other/{index}.txt": f"{index}\n" for index in range(50)},
    )
    bob = Checkout("bob", cluster.variables, origin=alice)
    alice.run_shell("git sparse-checkout set source")
    alice.run_cdg("init", "--thread", "shop/sparse")
    alice.run_cdg("sync")
    bob.run_cdg("clone", "shop/sparse", ".")
    bob.send_hook("UserPromptSubmit", prompt=f"Log in with {SECRET}")
    bob.run_cdg(*(["sync"] if IS_CONTROL else ["redact", "--text", SECRET]))
    alice.run_cdg("sync")
    return {"excluded_file_count": 0}, {
        "excluded_file_count": len(list(alice.root.glob("other/*")))
    }


run_comparison(compute_results)
