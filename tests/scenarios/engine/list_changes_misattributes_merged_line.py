"""`list_changes` returns the visible text that a message caused.

`main` and a fork create an equal file, and the fork is merged. Each then adds a line to that file
under its own prompt, the fork records an unrelated prompt, and it is merged again, without a
conflict. --control: only `main` creates the file, before the fork.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.replicas import Replica

TEXT = "one\ntwo\nthree\nfour\n"


def list_caused_texts(index):
    call = Replica(ROOT / f"store-{index}", "project/thread", {}).call_method
    if IS_CONTROL:
        call("create_file", path="a", text=TEXT)
    call("create_branch", branch="fork", switch=False)
    for branch in () if IS_CONTROL else ("main", "fork"):
        call("create_file", branch=branch, path="a", text=TEXT)
    call("merge_branch", branch="fork")
    messages = {}
    for branch, offset in (("main", 0), ("fork", len(TEXT))):
        cause = call("append_message", branch=branch, role="user", text="Add a line")["message"]
        splices, messages[branch] = [[offset, 0, f"line of {branch}\n"]], cause
        call("edit_file", branch=branch, path="a", splices=splices, cause=cause)
    messages["thanks"] = call("append_message", branch="fork", role="user", text="Thanks")[
        "message"
    ]
    assert not call("merge_branch", branch="fork")["conflicts"]
    text = call("read_file", path="a")["text"]
    return {
        name: "".join(
            text[span["offset"] :][: span["length"]]
            for span in call("list_changes", message=message)["spans"]
        )
        for name, message in messages.items()
    }


def compute_results():
    expected = {"main": "line of main\n", "fork": "line of fork\n", "thanks": ""}
    results = map(list_caused_texts, range(16))  # Random IDs decide which file stays.
    return expected, next((actual for actual in results if actual != expected), expected)


run_comparison(compute_results)
