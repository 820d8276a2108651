"""The first hook of a conversation must take time in proportion to the uncommitted files.

One shell call changes a line in every file, and its conversation ends. The prompt hook of the next
conversation starts a thread with those edits, while the agent waits. With --control, the edits are
committed first.
"""

# /// cases
# default = { duration_s = 80, failure = 'got .* s for 300 and .* s for 3000' }
# ///

from support.case import IS_CONTROL, run_check, wait_until
from support.conversations import Session
from support.large_checkouts import CODEMOD, create_large_checkout
from support.resource_usage import compare_cpu_times, measure_cpu_time


def measure_prompt_hook(file_count):
    checkout = create_large_checkout(f"shop-{file_count}", file_count)
    checkout.enable_recording()
    session = Session(checkout)
    session.submit_prompt("Rename item1")
    session.run_bash(CODEMOD)
    session.end_session()
    if IS_CONTROL:
        checkout.run_shell("git commit -qam codemod")
    first_thread = checkout.run_json("status")["thread"]

    def start_conversation():
        session = Session(checkout)
        cpu_s = measure_cpu_time(lambda: session.submit_prompt("Run the tests"))
        session.end_session()
        # While the watcher is recording, a conversation shares the current thread.
        return checkout.run_json("status")["thread"] != first_thread and [cpu_s]

    [cpu_s] = wait_until(start_conversation, interval_s=1)
    return cpu_s


run_check(compare_cpu_times, measure_prompt_hook, 300, "files")
