"""A safeguard against a loss or a leak must not reject a deliberate change.

The argument selects the safeguard. --control omits the step that triggers it.
"""

# /// cases
# directory = { duration_s = 1, failure = 'got .?different' }
# name = { duration_s = 1, failure = 'got .?different' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository

INIT = f"cdg init --thread {THREAD}"
# The commands before the trigger, the trigger, the commands after it, and the path to compare.
CASES = {
    "name": (
        f"mkdir old; echo first > old/main.py; {INIT}",
        "rm old/main.py",
        "mkdir new; echo second > new/main.py",
        "new/main.py",
    ),
    "directory": (
        "mkdir lib; echo first > lib/first",
        "echo lib/ > .git/info/exclude",
        f"{INIT}; : > .git/info/exclude; touch other; cdg status; git add -A; echo new > lib/new",
        "lib/new",
    ),
}


def compute_results():
    before, trigger, after, path = CASES[sys.argv[1]]
    checkout = create_repository("checkout")
    steps = f"{before}; {'true' if IS_CONTROL else trigger}; {after}"
    comparison = f'[ "$(cdg show HEAD:{path})" = "$(cat {path})" ] && echo equal || echo different'
    return "equal", checkout.run_shell(f"{steps}; {comparison}").stdout.split()[-1]


run_comparison(compute_results)
