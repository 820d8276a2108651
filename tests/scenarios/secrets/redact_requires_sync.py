"""`cdg redact --text` must erase the local copy when the thread cannot sync.

offline: the user has run `cdg login`, and the cluster is unreachable. The next sync must not
upload the text. --control removes the saved login during the redaction. deleted: the current
thread was deleted on the cluster. The text must leave the repository and the project's other
thread. --control does not delete the thread.
"""

# /// cases
# deleted = { duration_s = 1 }
# offline = { duration_s = 37 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import UserCheckout

SECRET = "Qm7xT2pLw9Rk4ZsB"


def redact_offline():
    cluster = Cluster()
    cluster.run_command("login")
    alice = UserCheckout("alice", {}, {"main.py": "import os\n"})
    alice.run_cdg("init", "--thread", "shop/first")
    alice.run_cdg("sync")
    cluster.kill_nodes()
    alice.send_hook("UserPromptSubmit", prompt=f"Log in with {SECRET}")
    if IS_CONTROL:
        (ROOT / "home/.config/cdg/login.json").unlink()
    print(alice.run_cdg("redact", "--text", SECRET, "--timeout-ms", 2000, check=False).stderr)
    cluster.start_nodes(1, 2, 3)
    cluster.require_health()
    cluster.run_command("login")
    alice.run_cdg("sync")
    return ["Log in with " + "*" * len(SECRET)], [
        text for text in cluster.read_messages("shop/first") if text.startswith("Log in")
    ]


def redact_deleted_thread():
    cluster = Cluster()
    cluster.write_messages("shop/other", [f"Copy of {SECRET}"])
    alice = UserCheckout("alice", cluster.variables, {"main.py": "import os\n"})
    alice.run_cdg("init", "--thread", "shop/first")
    alice.send_hook("UserPromptSubmit", prompt=f"Log in with {SECRET}")
    alice.run_cdg("sync")
    if not IS_CONTROL:
        cluster.run_command("threads", "delete", "shop/first", "--yes")
    print(alice.run_cdg("redact", "--text", SECRET, check=False).stderr)
    texts = {
        "cdg log": alice.run_cdg("log", check=False).stdout,
        "shop/other": str(cluster.read_messages("shop/other")),
    }
    return [], [name for name, text in texts.items() if SECRET in text]


run_comparison({"offline": redact_offline, "deleted": redact_deleted_thread}[sys.argv[1]])
