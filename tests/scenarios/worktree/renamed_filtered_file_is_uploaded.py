"""A filtered file must stay private after a plain rename and an edit.

--control omits the edit.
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
    checkout.run_shell("mv key.txt other.txt" + ("" if IS_CONTROL else "; echo 2 >> other.txt"))
    return False, SECRET in checkout.run_shell("cdg show HEAD:other.txt", check=False).stdout


run_comparison(compute_results)
