"""A stale save by rename must keep a fork's change, also if git adds it before the next scan.

With `earlier_command`, git also adds another file before the save. --control omits `git add`.
"""

# /// cases
# default = { duration_s = 1 }
# earlier_command = { duration_s = 1 }
# ///

import sys

from support.case import IS_CONTROL, require_trigger, run_comparison
from support.directories import THREAD, create_fork, create_repository


def compute_results():
    parent = create_repository("parent")
    parent.run_shell(f"cdg init --thread {THREAD}")
    create_fork(parent, "fork").replace_text("app.py", "value_25 ", "FORK_WORK = 1\nvalue_25 ")
    buffer_text = parent.read_file("app.py")
    parent.run_shell("cdg merge fork")
    if "earlier_command" in sys.argv:
        parent.run_shell("echo x > other.txt; git add other.txt")
    parent.write_file("app.py.tmp", buffer_text.replace("value_2 ", "typed "))
    parent.run_shell("mv app.py.tmp app.py" + ("" if IS_CONTROL else "; git add app.py"))
    times = {(parent.root / path).stat().st_ctime_ns for path in ["app.py", ".git/index"]}
    require_trigger(len(times) == 2, "the save and `git add` have one timestamp")
    text = parent.run_shell("cdg show HEAD:app.py").stdout
    return {"has_change": True}, {"has_change": "FORK_WORK" in text}


run_comparison(compute_results)
