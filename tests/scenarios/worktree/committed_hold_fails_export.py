"""`cdg export git` must not fail because of a hold whose text git has committed.

--control accepts the hold before the export.
"""

# /// cases
# default = { duration_s = 1, failure = "got 1" }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_fork, create_repository
from support.holds import accept_holds


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell("cdg init --thread shop/task")
    create_fork(checkout, "fork").run_shell("echo 'limit = low' >> app.py")
    checkout.run_shell("cdg merge fork")
    checkout.replace_text("app.py", "limit = low", "limit = high")
    checkout.run_shell("cdg status; git commit -qam 'Raise the limit'")
    if IS_CONTROL:
        accept_holds(checkout)
    return 0, checkout.run_shell("cdg export git --branch exported", check=False).returncode


run_comparison(compute_results)
