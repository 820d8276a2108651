"""A process whose store was replaced while it was open must refuse writes, or keep them.

An older copy is restored with `cp -a`, which reuses the inode of the log. A second process saves
one message, and then the idle first process saves one. With --control the restore removes the
directory first, so that the first process refuses its write.
"""

import random
import shutil

from support.case import IS_CONTROL, ROOT, run_check, run_checked
from support.stores import get_outcome, open_replica


def list_texts():
    with open_replica("store") as replica:
        return [message["text"] for message in replica.call_method("list_messages")["messages"]]


def check_promise():
    with open_replica("store") as replica:
        replica.call_method("append_message", role="user", text="first")
    run_checked("cp", "-a", ROOT / "store", ROOT / "backup")
    idle_replica = open_replica("store")
    for index in range(5):
        idle_replica.call_method("append_message", role="user", text=f"rolled back {index}")
    if IS_CONTROL:
        shutil.rmtree(ROOT / "store")
    run_checked("cp", "-a", f"{ROOT}/backup/.", ROOT / "store")
    with open_replica("store") as replica:
        replica.call_method("append_message", role="tool", text=random.randbytes(8000).hex())
    result = get_outcome(idle_replica.call_method, "append_message", role="user", text="last")
    get_outcome(idle_replica.close)
    is_saved, texts = not isinstance(result, Exception), get_outcome(list_texts)
    open_error = repr(texts)[:200] if isinstance(texts, Exception) else None
    if open_error:
        (ROOT / "store/watermark").unlink()
        texts = list_texts()
    return (
        not open_error and is_saved == ("last" in texts),
        "a store that opens, and has the last message if its write succeeded",
        f"is_saved={is_saved}, is_listed={'last' in texts}, open_error={open_error}",
    )


run_check(check_promise)
