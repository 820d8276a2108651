"""Recording a git command must take time in proportion to the edited files that it replaces.

One shell call changes a line in every file, and `git stash` removes those edits. With --control,
the call changes only 30 files in both checkouts.
"""

# /// cases
# default = { duration_s = 100, failure = 'got .* s for 300 and .* s for 3000' }
# ///

from support.case import IS_CONTROL, run_check
from support.conversations import Session
from support.large_checkouts import CODEMOD, create_large_checkout
from support.resource_usage import compare_cpu_times, measure_cpu_time


def measure_recording(file_count):
    checkout = create_large_checkout(f"shop-{file_count}", file_count)
    checkout.run_json("init", "--thread", "shop/task")
    session = Session(checkout)
    session.submit_prompt("Rename item1")
    session.run_bash(CODEMOD.replace("|", "| head -n 30 |") if IS_CONTROL else CODEMOD)
    session.end_session()
    checkout.run_shell("cdg status; git stash -q")
    return measure_cpu_time(lambda: checkout.run_cdg("status", timeout_s=600))


run_check(compare_cpu_times, measure_recording, 300, "files")
