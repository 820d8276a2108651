"""`cdg status` must list the hooks that have failed, also after the directory has changed threads.

In an enabled repository, the disk is full while a conversation begins and makes its first edit. It
has space again for the second edit, whose hook starts the conversation's thread. With --control,
the same prompt and edits continue the previous conversation.
"""

# /// cases
# default = { duration_s = 3, failure = 'got the author joelle and 0 warnings' }
# ///

import contextlib

from support.case import IS_CONTROL, ROOT, run_check, run_checked
from support.conversations import Checkout, Session, has_prompt


def fill_disk(path):
    with contextlib.suppress(OSError), path.open("wb", buffering=0) as file:
        for _ in range(10_000):
            file.write(bytes(4096))


def check_behavior():
    (ROOT / "disk").mkdir()
    run_checked("mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", ROOT / "disk")
    checkout = Checkout("disk/shop", {"tax.py": "RATE = 7\nLIMIT = 1\n"})
    checkout.enable_recording()
    session = Session(checkout)
    session.submit_prompt("Explain the rate")
    session.end_turn()
    if not IS_CONTROL:
        session.send_hook("SessionEnd")
        session = Session(checkout)
    checkout.run_json("status")
    fill_disk(ROOT / "disk/filler")
    session.submit_prompt("Raise the rate")
    path = checkout.root / "tax.py"
    edit = {"file_path": str(path), "old_string": "RATE = 7", "new_string": "RATE = 9"}

    def overwrite_rate():
        with path.open("r+") as file:
            file.write("RATE = 9")

    session.run_call("Edit", edit, overwrite_rate)
    (ROOT / "disk/filler").unlink()
    session.run_edit("tax.py", "LIMIT = 1", "LIMIT = 2")
    session.end_turn()
    warnings = [warning["message"] for warning in checkout.run_json("status")["warnings"]]
    blame = checkout.blame_text("tax.py", "9")
    return (
        has_prompt(blame, "Raise the rate") or any("hook" in warning for warning in warnings),
        "the first edit's prompt, or a warning of the failed hooks",
        f"the author {blame['author']} and {len(warnings)} warnings",
    )


run_check(check_behavior)
