"""One side of a merge's markers is the target's text, also after it has merged another fork.

With --control, main makes both of its edits itself.
"""

# /// cases
# default = { duration_s = 1 }
# ///

import re

from support.case import IS_CONTROL, ROOT, run_check
from support.replicas import Replica


def check_sides():
    call = Replica(ROOT / "store", "web/a", {}).call_method

    def read_text(branch, **options):
        return call("read_file", path="a.py", branch=branch, **options)["text"]

    def replace_text(branch, old_text, new_text):
        splice = [read_text(branch).index(old_text), len(old_text), new_text]
        call("edit_file", path="a.py", branch=branch, splices=[splice])

    body = "verify = False\nhost = 1\nport = 2\ndebug = True\n"
    call("create_file", path="a.py", text=f"# start\n{body}# end\n")
    for branch in ("first", "second"):
        call("create_branch", branch=branch, switch=False)
    replace_text("main" if IS_CONTROL else "first", "verify = False", "verify = True")
    replace_text("main", "debug = True", "debug = False")
    assert not call("merge_branch", branch="first")["conflicts"]
    replace_text("second", body, "load_settings()\n")
    target_text = read_text("main")
    assert call("merge_branch", branch="second")["conflicts"]
    print(marked := read_text("main", conflict_markers=True))
    prefix, block, suffix = re.split(r"(?m)^[<>]{7}.*\n", marked)
    choices = [prefix + side + suffix for side in block.split("=======\n")]
    return target_text in choices, f"a side with {target_text!r}", repr(sorted(choices))


run_check(check_sides)
