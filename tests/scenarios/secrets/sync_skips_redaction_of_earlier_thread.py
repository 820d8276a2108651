"""A teammate redacts a prompt of a thread that this repository holds but has left. After `cdg
sync`, the repository must not hold or print the text. --control stays on that thread.
"""

from support.case import IS_CONTROL, list_files_containing, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

SECRET = "Qm7xT2pLw9Rk4ZsB"


def compute_results():
    cluster = Cluster()
    alice = Checkout("alice", cluster.variables, {"main.py": "import os\n"})
    bob = Checkout("bob", cluster.variables, origin=alice)
    alice.run_cdg("init", "--thread", "shop/first")
    alice.send_hook("UserPromptSubmit", prompt=f"Log in with {SECRET} and read the limit")
    alice.run_shell_call("echo 'MAXIMUM_REQUEST_COUNT_PER_MINUTE = 12000' >> main.py")
    alice.send_hook("Stop")
    alice.run_cdg("sync")
    alice.run_shell("git commit -qam limit")
    if not IS_CONTROL:
        alice.run_cdg("init", "--thread", "shop/second")
    alice.run_cdg("sync")
    assert SECRET in alice.run_cdg("blame", "main.py:2:3").stdout
    bob.run_cdg("init", "--thread", "shop/cleanup")
    bob.run_cdg("redact", "--text", SECRET)
    assert SECRET not in str(cluster.read_messages("shop/first"))
    alice.run_cdg("sync")
    actual = {
        "blame_prints_secret": SECRET in alice.run_cdg("blame", "main.py:2:3").stdout,
        "file_count": len(list_files_containing(alice.root, SECRET)),
    }
    return {"blame_prints_secret": False, "file_count": 0}, actual


run_comparison(compute_results)
