"""In a clone, a line's blame must name its last change, also if the first thread has pulled it.

The first thread adds a line, and a second changes it. The first pulls that, and edits another
line. The git server squashes the commits. With --control, the second thread makes the last edit.
With `same_line`, the last edit changes the pulled line, so it is that line's last change.
"""

# /// cases
# default = { duration_s = 6 }
# same_line = { duration_s = 6 }
# ///

import sys
import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import clone_repository, create_old_repository, start_cluster


def record_edit(checkout, prompt, old_text, new_text):
    checkout.run_prompt(prompt, lambda: checkout.run_edit_call("app.py", old_text, new_text))
    checkout.run_shell("cdg sync; git commit -qam change; cdg sync")
    time.sleep(1.1)  # The index has times in seconds.


def compute_results():
    start_cluster()
    server = create_old_repository("server")
    first = clone_repository(server, "first")
    first.run_shell("cdg init --thread shop/first")
    new_text = "compute(20)\nresponse = send(request, attempt_count)"
    record_edit(first, "Add the retry", "compute(20)", new_text)
    second = clone_repository(first, "second")
    second.run_shell("cdg init --thread shop/second")
    record_edit(second, "Rename the function", "send(", "post(")
    last = second if IS_CONTROL else first
    last.run_shell(f"git pull -q --ff-only {second.root}; cdg sync")
    is_same_line = "same_line" in sys.argv
    texts = ("attempt_count", "10") if is_same_line else ("compute(3)", "compute(333)")
    record_edit(last, "Change the input", *texts)
    clone = clone_repository(server, "squash")
    clone.run_shell(
        f"git fetch -q {last.root}; git merge -q --squash FETCH_HEAD; git commit -qm squash"
    )

    def is_indexed():
        result = server.run_json("search")
        return len(result["prompts"]) == 3 and not any(result["coverage"].values())

    assert wait_until(is_indexed, 60, 0.5), "the threads are not indexed"
    messages = clone.run_json("blame", "--project", "shop", "app.py:21")["messages"]
    expected = "Change the input" if is_same_line else "Rename the function"
    return expected, messages[-1]["text"] if messages else None


run_comparison(compute_results)
