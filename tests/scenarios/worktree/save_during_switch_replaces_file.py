"""A save during `cdg switch` must not replace the file of the branch that the directory joins.

The branches have diverged, and the saved line may reach either. strace delays the switch after it
has created its first temporary file. --control saves before the switch.
"""

# /// cases
# default = { duration_s = 5, needs = ["strace"], failure = "got .*app.py~" }
# ///

import subprocess

from support.case import CDG, IS_CONTROL, require_trigger, run_comparison, wait_until
from support.directories import THREAD, create_fork, create_repository
from support.holds import read_branch_file


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(checkout, "fork")
    fork.run_edit_call("app.py", "value_3 ", "forked = 1\nvalue_3 ")
    checkout.run_write_call("other.py", "diverged = 1\n")
    if IS_CONTROL:
        checkout.replace_text("app.py", "value_25 ", "saved = 1\nvalue_25 ")
    tracer = ["strace", "-f", "-o", "/dev/null", "-e", "inject=fchmod:delay_enter=3s:when=1"]
    process = subprocess.Popen([*tracer, CDG, "switch", "fork"], cwd=checkout.root)
    if not IS_CONTROL:
        assert wait_until(lambda: list(checkout.root.glob(".cdg-tmp-*"))), "no temporary file"
        checkout.replace_text("app.py", "value_25 ", "saved = 1\nvalue_25 ")
        require_trigger("forked" not in checkout.read_file("app.py"), "the switch had finished")
    assert process.wait() == 0
    checkout.run_cdg("status")
    texts = [checkout.run_cdg("show", f"{branch}:app.py").stdout for branch in ("main", "fork")]
    assert any("saved = 1\n" in text for text in texts), texts
    return (True, ["app.py"]), (
        "forked = 1\n" in read_branch_file(fork, "app.py"),
        sorted(path.name for path in checkout.root.glob("app.py*")),
    )


run_comparison(compute_results)
