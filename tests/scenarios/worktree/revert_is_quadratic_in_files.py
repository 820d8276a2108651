"""`cdg revert` must take time in proportion to the files that the prompt has changed.

One shell call changes a line in every file. With --control, it changes only 30 files in both
checkouts.
"""

# /// cases
# default = { duration_s = 70 }
# ///

from support.case import IS_CONTROL, run_check
from support.conversations import Session
from support.large_checkouts import CODEMOD, create_large_checkout
from support.resource_usage import compare_cpu_times, measure_cpu_time


def measure_revert(file_count):
    checkout = create_large_checkout(f"shop-{file_count}", file_count)
    checkout.run_json("init", "--thread", "shop/task")
    session = Session(checkout)
    session.submit_prompt("Rename item1")
    session.run_bash(CODEMOD.replace("|", "| head -n 30 |") if IS_CONTROL else CODEMOD)
    session.end_session()
    prompt_id = checkout.find_message_id("Rename item1")
    cpu_s = measure_cpu_time(lambda: checkout.run_cdg("revert", prompt_id, timeout_s=600))
    assert not checkout.run_shell("git status --porcelain").stdout, "the revert is incomplete"
    return cpu_s


run_check(compare_cpu_times, measure_revert, 300, "files")
