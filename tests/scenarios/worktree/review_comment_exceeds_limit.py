"""The comment of `cdg review --format markdown` must fit into a GitHub comment.

The commit has 35 prompts with a pasted stack trace. --control has 3.
"""

# /// cases
# default = { duration_s = 10 }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import create_old_repository, start_cluster
from support.searches import sync_and_wait_for_index

MAX_COMMENT_LENGTH = 65536


def check_behavior():
    start_cluster()
    checkout = create_old_repository("shop")
    checkout.run_shell("cdg init --thread shop/task")
    for index in range(3 if IS_CONTROL else 35):
        trace = "".join(f'  File "step_{depth}.py", line {index}, in run\n' for depth in range(60))
        checkout.send_hook("UserPromptSubmit", prompt=f"Fix this failure:\n{trace}")
        checkout.run_write_call(f"fix_{index}.py", f"RETRY_COUNT_{index} = {index}\n")
        checkout.send_hook("Stop")
    checkout.run_shell("git add -A; git commit -qm work")
    sync_and_wait_for_index(checkout)
    result = checkout.run_cdg("review", "HEAD~1..HEAD", "--format", "markdown")
    return (
        len(result.stdout) <= MAX_COMMENT_LENGTH or "warning" in result.stderr,
        f"at most {MAX_COMMENT_LENGTH} characters, or a warning",
        f"{len(result.stdout)} characters, and the standard error {result.stderr!r}",
    )


run_check(check_behavior)
