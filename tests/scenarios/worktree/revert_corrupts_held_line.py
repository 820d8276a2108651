"""`cdg revert` must report a conflict if a held edit of this directory has changed the same text.

A subagent adds a line in a fork. After the merge, the engineer corrects that line with `sed`, which
is held, and then reverts the subagent's prompt. With --control, an `Edit` call makes the
correction, so it is not held.
"""

# /// cases
# default = { duration_s = 2, failure = 'got exit status 0, line 9 .100value_9' }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import SOURCE_TEXT, THREAD, create_fork, create_repository


def check_revert():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(checkout, "fork")
    fork.send_hook("UserPromptSubmit", prompt="Add the limit")
    fork.run_edit_call("app.py", "value_9 =", "limit = 1\nvalue_9 =")
    fork.send_hook("Stop")
    checkout.run_shell("cdg merge fork")
    if IS_CONTROL:
        checkout.run_edit_call("app.py", "limit = 1", "limit = 100")
    else:
        checkout.run_shell("sed -i 's/limit = 1/limit = 100/' app.py")
    saved_text = checkout.read_file("app.py")
    result = checkout.run_cdg("revert", checkout.find_message_id("Add the limit"), check=False)
    text = checkout.read_file("app.py")
    return (
        (result.returncode, text) in ((1, saved_text), (0, SOURCE_TEXT)),
        "exit status 1 and an unchanged file",
        f"exit status {result.returncode}, line 9 {text.splitlines()[8]!r}: {result.stdout}",
    )


run_check(check_revert)
