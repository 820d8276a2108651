"""A comment is on an uncommitted line, which `git stash` removes and `git stash pop` restores.

`cdg comment` must list it at that line, or else print the text that it was written on.
With --control no scan runs while the line is stashed.
"""

# /// cases
# default = { duration_s = 1, failure = 'got the comment at .value_3 =' }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import create_repository

COMMENTED_LINE = "region = find_region(customer.address)"
ADDED_TEXT = f"{COMMENTED_LINE}\nrate = load_regional_rate(region)\n"


def check_case():
    checkout = create_repository("shop")
    checkout.run_shell("cdg init --thread shop/task")
    checkout.run_edit_call("app.py", "value_3 =", ADDED_TEXT + "value_3 =")
    checkout.run_cdg("comment", "app.py:3", "-m", "The address can be absent")
    checkout.run_shell("git stash -q" + ("" if IS_CONTROL else "; cdg status"))
    checkout.run_shell("git stash pop -q")
    [comment] = checkout.run_json("comment")["comments"]
    listed_line = checkout.read_file("app.py").splitlines()[comment["line"] - 1]
    output = checkout.run_cdg("comment").stdout
    return (
        listed_line == COMMENTED_LINE or COMMENTED_LINE in output,
        f"the comment at {COMMENTED_LINE!r}, or that text in the output",
        f"the comment at {listed_line!r}, output {output!r}",
    )


run_check(check_case)
