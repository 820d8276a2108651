"""Reverting the prompt that resolved a conflict must not leave mixed text without a conflict.

The checkout sets a rate to 111, and a fork to 222. A prompt resolves their conflict, and is then
reverted. markers: Its call replaces conflict markers. With --control, no prompt resolves it.
"""

# /// cases
# default = { duration_s = 2, failure = 'got exported .rate = (111222|222111).*conflicts: 0' }
# markers = { duration_s = 2, failure = 'got exported .rate = (111222|222111).*conflicts: 0' }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_fork, create_repository


def check_export():
    checkout = create_repository("checkout", {"tax.py": "rate = 7\n"})
    checkout.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(checkout, "fork")
    checkout.run_prompt("Use 111", lambda: checkout.run_edit_call("tax.py", "7", "111"))
    fork.run_prompt("Use 222", lambda: fork.run_edit_call("tax.py", "7", "222"))
    checkout.run_shell(f"cdg merge {'--markers' * ('markers' in sys.argv)} ../fork", check=False)
    if not IS_CONTROL:
        text = checkout.read_file("tax.py")
        prompt = checkout.run_prompt(
            "Resolve it", lambda: checkout.run_edit_call("tax.py", text, "rate = 222\n")
        )
        checkout.run_cdg("revert", prompt, check=False)
    conflict_count = len(checkout.read_json("cdg conflicts")["conflicts"])
    checkout.run_shell("cdg export git --branch result", check=False)
    exported = checkout.run_shell("git show result:tax.py", check=False).stdout
    return (
        conflict_count > 0 or checkout.read_file("tax.py") in ("rate = 111\n", "rate = 222\n"),
        "a listed conflict, or the text of one side",
        f"exported {exported!r}, conflicts: {conflict_count}",
    )


run_check(check_export)
