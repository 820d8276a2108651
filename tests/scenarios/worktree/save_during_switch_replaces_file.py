"""A save during `cdg switch` must not replace the file of the branch that the directory joins.

The branches have diverged, and the save belongs to the one that the directory leaves. With `held`,
it also deletes a received line. strace delays the switch after it has created its first temporary
file. --control saves before the switch.
"""

# /// cases
# default = { duration_s = 5, needs = ["strace"] }
# held = { duration_s = 5, needs = ["strace"] }
# ///

import subprocess
import sys

from support.case import CDG, IS_CONTROL, require_trigger, run_comparison, wait_until
from support.directories import THREAD, create_fork, create_repository
from support.holds import list_held_paths, read_branch_file


def save_file(checkout):
    text = checkout.read_file("app.py").replace("value_25 ", "saved = 1\nvalue_25 ")
    checkout.write_file("app.py", text.replace("merged = 1\n", "") if "held" in sys.argv else text)


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(checkout, "fork")
    fork.run_edit_call("app.py", "value_3 ", "forked = 1\nvalue_3 ")
    create_fork(checkout, "other").run_edit_call("app.py", "value_9 ", "merged = 1\nvalue_9 ")
    checkout.run_shell("cdg merge other")
    expected_text = fork.read_file("app.py")
    if IS_CONTROL:
        save_file(checkout)
    injection = "inject=fchmod:delay_enter=3s:when=1"
    process = subprocess.Popen(
        ["strace", "-f", "-o", "/dev/null", "-e", injection, CDG, "switch", "fork"],
        cwd=checkout.root,
    )
    if not IS_CONTROL:
        assert wait_until(lambda: list(checkout.root.glob(".cdg-tmp-*"))), "no temporary file"
        save_file(checkout)
        require_trigger("forked" not in checkout.read_file("app.py"), "the switch had finished")
    assert process.wait() == 0
    paths = sorted(path.name for path in checkout.root.glob("app.py*"))
    switched = (checkout.read_file("app.py"), read_branch_file(fork, "app.py"), paths)
    hold_counts = [len(list_held_paths(checkout))]
    checkout.run_cdg("switch", "main")
    hold_counts.append(len(list_held_paths(checkout)))
    texts = [checkout.read_file("app.py"), read_branch_file(checkout, "app.py")]
    is_held = "held" in sys.argv
    return (
        (expected_text, expected_text, ["app.py"]),
        [0, int(is_held)],
        [(True, not is_held), (True, True)],
    ), (switched, hold_counts, [("saved = 1" in text, "merged = 1" in text) for text in texts])


run_comparison(compute_results)
