"""A line that git has discarded stays deleted in a merge with a branch that has not changed it.

Both branches have merged the insertion of that line with the deletion of the line above it.
--control deletes the line without git.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    side = create_fork(checkout, "side")
    checkout.run_shell("sed -i '2a discarded' app.py; cdg fork ../insertion")
    side.run_shell("sed -i 2d app.py; cdg fork ../deletion")
    checkout.run_shell("sed -i /discarded/d app.py" if IS_CONTROL else "git checkout -q app.py")
    checkout.run_shell("cdg merge deletion")
    side.run_shell("echo last >> app.py")
    assert "CONFLICT" in side.run_shell("cdg merge insertion", check=False).stdout
    assert "Merged side" in checkout.run_shell("cdg merge side", check=False).stdout
    return False, "discarded" in checkout.read_file("app.py")


run_comparison(compute_results)
