"""`cdg diff` must not succeed without an edit that a paused process keeps it from recording."""

# /// cases
# default = { duration_s = 3, needs = ["flock"] }
# ///

from support.case import run_check
from support.directories import SOURCE_TEXT, THREAD, create_repository
from support.lock_holder import pause_lock_holder


def check_patch():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    pause_lock_holder(checkout)
    checkout.write_file("app.py", SOURCE_TEXT + "latest_edit = 1\n")
    result = checkout.run_shell("cdg diff", check=False)
    is_refused = result.returncode == 1 and "is paused" in result.stderr
    return (
        is_refused or "+latest_edit" in result.stdout,
        "the edit or an error",
        f"exit status {result.returncode} and {result.stdout!r}",
    )


run_check(check_patch)
