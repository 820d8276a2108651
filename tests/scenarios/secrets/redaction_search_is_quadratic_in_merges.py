"""The instructions of a redaction's search grow no faster than the thread.

Two branches extend each message concurrently, and are merged. --control extends it on one branch.
"""

# /// cases
# default = { duration_s = 25, needs = ["valgrind"] }
# ///

from support.case import IS_CONTROL, ROOT, run_check
from support.directories import SECRET
from support.engine import count_instructions
from support.stores import open_replica


def measure_search(message_count):
    store = ROOT / f"store-{message_count}"
    with open_replica(store) as replica:
        call = replica.call_method
        for index in range(message_count):
            message = call("append_message", role="assistant", text="Use ")["message"]
            call("create_branch", branch=f"b{index}", source="main")
            call("extend_message", message=message, text="first")
            call("switch_branch", branch="main")
            if not IS_CONTROL:
                call("extend_message", message=message, text="second")
            call("merge_branch", branch=f"b{index}")
        call("append_message", role="user", text=SECRET)
    return count_instructions("redact", "--store", store, "--thread-only", "--text", SECRET)[0]


def check_behavior():
    small_count, large_count = measure_search(200), measure_search(800)
    return (
        large_count <= 6 * small_count,
        "a ratio of at most 6",
        f"{small_count} and {large_count} instructions",
    )


run_check(check_behavior)
