"""A file that git tracks must be recorded, even if a removed ignore rule matches its new path.

--control omits the rule.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_shared_checkouts, sync_directories


def compute_results():
    rules = "*.pyc\n" if IS_CONTROL else "*.pyc\nlib/\n"
    owner, guest = create_shared_checkouts({".gitignore": rules})
    owner.write_file(".gitignore", "*.pyc\n")
    owner.run_shell("mkdir lib; git mv app.py lib/app.py")
    sync_directories(owner, guest)
    owner.run_shell("cdg export git")
    exported = owner.run_shell(f"git ls-tree -r --name-only cdg/{THREAD}").stdout.split()
    return {"guest": ["lib/app.py"], "export": ["lib/app.py"]}, {
        "guest": [path for path in ("app.py", "lib/app.py") if guest.read_file(path)],
        "export": [path for path in exported if path.endswith(".py")],
    }


run_comparison(compute_results)
