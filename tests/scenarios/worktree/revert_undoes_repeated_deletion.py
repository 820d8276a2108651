"""`cdg revert` of an earlier thread's prompt must keep a deletion that the current thread made.

A subagent of prompt 1 deletes a line in a worktree that is discarded. In the next thread, prompt 2
deletes that line in the checkout. With --control, the subagent deletes another line.
"""

# /// cases
# default = { duration_s = 3, failure = "got .'has_rate': False, 'has_deleted_line': True" }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_repository, create_subagent_worktree

DELETED_LINE = "value_20 = compute(20)\n"


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell("cdg init --thread shop/first")

    def run_first_calls():
        checkout.run_edit_call("app.py", "value_9 =", "rate = 7\nvalue_9 =")
        checkout.run_shell_call("git commit -qam rate")
        line = "value_25 = compute(25)\n" if IS_CONTROL else DELETED_LINE
        create_subagent_worktree(checkout, "attempt").run_edit_call("app.py", line, "")
        checkout.run_shell_call("git worktree remove --force .claude/worktrees/attempt")

    prompt_id = checkout.run_prompt("Prompt 1", run_first_calls)
    checkout.run_shell("cdg init --thread shop/next")
    checkout.session = "session-2"
    checkout.run_prompt("Prompt 2", lambda: checkout.run_edit_call("app.py", DELETED_LINE, ""))
    result = checkout.run_cdg("revert", prompt_id)
    print(result.stdout, result.stderr)
    text = checkout.read_file("app.py")
    actual = {"has_rate": "rate = 7" in text, "has_deleted_line": DELETED_LINE in text}
    return dict.fromkeys(actual, False), actual


run_comparison(compute_results)
