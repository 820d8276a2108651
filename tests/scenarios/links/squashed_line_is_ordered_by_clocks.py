"""In a clone, the blame of a line must name the later of two threads, whatever their clocks say.

Three threads change one line in turn, each from the commit of the previous one. Each has a clock
that is 1 minute behind the previous one's, which orders the edits as wrongly as one shared second
can. The git server squashes the commits. With `deletion`, the last edit only deletes text. With
--control, the clocks agree.
"""

# /// cases
# default = { duration_s = 6, needs = ["faketime"] }
# deletion = { duration_s = 6, needs = ["faketime"] }
# ///

import glob
import os
import sys
import time
from unittest.mock import patch

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import clone_repository, create_old_repository, start_cluster

EDITS = {
    "Add the retry": ("compute(20)", "compute(20)\nresponse = send(request, attempt_count)"),
    "Rename the function": ("send(", "post("),
    "Change the count": (", attempt_count", "" if "deletion" in sys.argv else ", 10"),
}


def record_edit(checkout, index, prompt):
    clock = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": f"-{index}m",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    with patch.dict(os.environ, {} if IS_CONTROL else clock):
        checkout.run_shell(f"cdg init --thread shop/task-{index}")
        checkout.send_hook("UserPromptSubmit", prompt=prompt)
        checkout.run_edit_call("app.py", *EDITS[prompt])
        checkout.send_hook("Stop")
    checkout.run_shell("cdg sync; git commit -qam change")
    if IS_CONTROL:
        time.sleep(1)  # The index has times in seconds.


def compute_results():
    start_cluster()
    checkout = server = create_old_repository("server")
    squashed_checkouts = []
    for index, prompt in enumerate(EDITS):
        checkout = clone_repository(checkout, f"task-{index}")
        record_edit(checkout, index, prompt)
        squashed_checkouts.append(clone_repository(server, f"squash-{index}"))
        squashed_checkouts[-1].run_shell(
            f"git fetch -q {checkout.root}; git merge -q --squash FETCH_HEAD; git commit -qm squash"
        )

    def is_indexed():
        result = server.run_json("search")
        return len(result["prompts"]) == len(EDITS) and not any(result["coverage"].values())

    def find_prompt(clone):
        messages = clone.run_json("blame", "--project", "shop", "app.py:21")["messages"]
        return messages[-1]["text"] if messages else None

    assert wait_until(is_indexed, 60, 0.5), "the threads are not indexed"
    return list(EDITS), [find_prompt(clone) for clone in squashed_checkouts]


run_comparison(compute_results)
