"""The search covers a message as the writer of each chunk saw it.

A merge joins two chunks to a secret, and a writer extends that text. A later merge inserts a third
branch's chunk inside the secret. --control omits that merge.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.stores import open_replica, run_cdg

SECRET = "hunter2-Zq81xWv7Lm"


def compute_results():
    with open_replica("store") as replica:
        call = replica.call_method
        message = call("append_message", role="assistant", text="Use ")["message"]
        for depth, text in enumerate(["hunter2-", "other", "Zq81xWv7Lm to log in"]):
            call("create_branch", branch=f"b{depth}", source="main")
            for _ in range(depth):
                call("append_message", role="user", text="padding")
            call("extend_message", message=message, text=text)
        call("merge_branch", branch="b0")
        version = call("extend_message", message=message, text=" now")["version"]
        if not IS_CONTROL:
            call("merge_branch", branch="b1")
    run_cdg("redact", "--store", ROOT / "store", "--thread-only", "--text", SECRET)
    with open_replica("store") as replica:
        return False, SECRET in str(replica.call_method("list_messages", version=version))


run_comparison(compute_results)
