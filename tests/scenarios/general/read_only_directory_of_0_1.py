"""On a read-only mount, commands read the history that release 0.1 recorded. --control opens it
once with write access.
"""

# /// cases
# default = { duration_s = 1, needs = ["0.1"] }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, create_repository
from support.releases import select_release


def compute_results():
    select_release("0.1")
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}; echo 'RATE = 5' > discount.py; cdg status")
    select_release("current")
    if IS_CONTROL:
        checkout.run_shell("cdg status")
    command = (
        'mount --bind "$PWD" "$PWD"; mount -o remount,bind,ro "$PWD"; cd "$PWD"; test ! -w .; cdg '
        "status >/dev/null && cdg show HEAD:discount.py || true"
    )
    result = checkout.run_shell(f"unshare --mount bash -ec '{command}'")
    return "RATE = 5\n", result.stdout or result.stderr.replace(str(ROOT), "")


run_comparison(compute_results)
