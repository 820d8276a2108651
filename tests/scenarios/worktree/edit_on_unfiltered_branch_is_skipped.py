"""An edit must be recorded on a git branch that lacks the filter, also without a scan before it.

--control scans between the switch and the edit.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository


def compute_results():
    checkout = create_repository("checkout", {"key.txt": f"port 1\n{SECRET}\n"})
    checkout.run_shell(
        "git branch plain; git config filter.crypt.clean rev; git config filter.crypt.smudge rev;"
        "echo '/key.txt filter=crypt' > .gitattributes; git add --renormalize .; git add -A;"
        f"git commit -qm filter; cdg init --thread {THREAD}"
    )
    scan = "cdg status" if IS_CONTROL else "true"
    checkout.run_shell(f"git switch -q plain; {scan}; echo edit >> key.txt")
    return True, "edit" in checkout.run_shell("cdg show HEAD:key.txt", check=False).stdout


run_comparison(compute_results)
