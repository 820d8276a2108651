"""The first hook of a conversation must take time in proportion to the uncommitted files.

One shell call changes a line in every file, and its conversation ends. The prompt hook of the next
conversation starts a thread with those edits, while the agent waits. With --control, the edits are
committed first.
"""

# /// cases
# default = { duration_s = 80, failure = 'got .* s for 300 and .* s for 3000' }
# ///

import os
import signal

from support.case import IS_CONTROL, run_check, wait_until
from support.conversations import Session
from support.large_checkouts import CODEMOD, create_large_checkout
from support.resource_usage import compare_cpu_times, list_worker_ids, measure_cpu_time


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
    # A watcher races the hook to record the edits, and the hook would wait without using CPU time.
    for process_id in list_worker_ids("watch"):
        os.kill(process_id, signal.SIGTERM)
    assert wait_until(lambda: not list_worker_ids("watch"), 120), "a watcher is still running"
    cpu_s = measure_cpu_time(lambda: Session(checkout).submit_prompt("Run the tests"))
    assert checkout.run_json("status")["thread"] != first_thread, "the hook has started no thread"
    return cpu_s


run_check(compare_cpu_times, measure_prompt_hook, 300, "files")
