"""A conflict stays after the user keeps the fork's side and deletes the markers.

The control keeps the owner's side.
"""

# /// cases
# default = { duration_s = 1 }
# ///

import re

from support.case import IS_CONTROL, run_comparison
from support.directories import create_fork, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell("cdg init --thread shop/task")
    fork = create_fork(owner, "fork")
    owner.replace_text("app.py", "value_4 = compute(4)\nvalue_5 = compute(5)\n", "")
    fork.replace_text("app.py", "value_6 =", "renamed =")
    assert owner.run_shell("cdg merge fork --markers", check=False).returncode == 1
    pattern = r"(?ms)^<{7}[^\n]*\n(.*?)^={7}\n(.*?)^>{7}[^\n]*\n"
    text, count = re.subn(pattern, r"\1" if IS_CONTROL else r"\2", owner.read_file("app.py"))
    assert count == 1
    owner.write_file("app.py", text)
    return [], [conflict["text"] for conflict in owner.read_json("cdg conflicts")["conflicts"]]


run_comparison(compute_results)
