"""`cdg merge` of a worktree that git has already merged must not undo the user's later
deletions.
"""

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository, create_subagent_worktree

DEBUG_LINE = "log_request_headers(request)\n"


def check_user_deletions():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Let a subagent debug the request")
    worktree = create_subagent_worktree(checkout, "debug")
    worktree.run_edit_call("app.py", "value_3 =", DEBUG_LINE + "value_3 =")
    worktree.run_shell_call("echo 'replay_last_request()' > replay.py")
    worktree.run_shell_call("git add -A; git commit -qm debug")
    checkout.run_shell_call("git merge -q worktree-debug")
    if IS_CONTROL:
        checkout.run_shell("cdg merge debug")
    checkout.replace_text("app.py", DEBUG_LINE, "")
    checkout.run_shell("rm replay.py")
    conflicts = checkout.read_json("cdg merge debug")["conflicts"]
    has_line, has_file = (
        DEBUG_LINE in checkout.read_file("app.py"),
        checkout.read_file("replay.py") is not None,
    )
    is_correct = not (has_line or has_file) or bool(conflicts)
    return (
        is_correct,
        "the line and replay.py stay deleted, or conflicts",
        f"has_line={has_line}, has_file={has_file}, conflicts={conflicts}",
    )


run_check(check_user_deletions)
