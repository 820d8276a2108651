"""An agent's `Edit` call that resolves a block of `cdg merge --markers` must reach the branch.

With --control, the merge writes no markers, and the call replaces the merged line.
"""

# /// cases
# default = { duration_s = 2, failure = 'got \(\[.app.py.\], .*(111222|222111)' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository
from support.holds import list_held_paths, read_branch_file


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    create_fork(checkout, "fork").run_edit_call("app.py", "compute(9)", "compute(111)")
    checkout.run_edit_call("app.py", "compute(9)", "compute(222)")
    option = "" if IS_CONTROL else "--markers"
    result = checkout.run_shell(f"cdg merge fork {option}", check=False)
    assert "CONFLICT" in result.stdout, result.stdout + result.stderr
    text = checkout.read_file("app.py")
    block = text[text.index("compute(8)\n") + len("compute(8)\n") : text.index("value_10")]
    checkout.send_hook("UserPromptSubmit", prompt="Resolve the conflict")
    checkout.run_edit_call("app.py", block, "value_9 = compute(333)\n")
    checkout.send_hook("Stop")
    return ([], "value_9 = compute(333)", "exact"), (
        list_held_paths(checkout),
        read_branch_file(checkout, "app.py").splitlines()[8],
        checkout.read_json("cdg blame app.py:9:19")["certainty"],
    )


run_comparison(compute_results)
