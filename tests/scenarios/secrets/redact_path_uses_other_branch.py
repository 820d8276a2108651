"""`cdg redact --path` in a checkout on a git feature branch must erase the range of the file on
disk, or refuse and erase nothing. --control stays on the first git branch.
"""

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

SECRET = "Qm7xT2pLw9Rk4ZsB"
TEXT = f"import os\nKEY = '{SECRET}'\nREQUEST_LIMIT = compute_request_limit(12345)\n"


def compute_results():
    cluster = Cluster(node_count=1)
    alice = Checkout(
        "alice",
        cluster.variables,
        {"settings.py": "import os\nREQUEST_LIMIT = compute_request_limit(12345)\n"},
    )
    alice.run_cdg("init", "--thread", "shop/keys")
    alice.run_shell("true" if IS_CONTROL else "git switch -qc feature")
    alice.write_file("settings.py", TEXT)
    alice.run_cdg("sync")
    result = alice.run_cdg(
        "redact",
        "--path",
        "settings.py",
        "--offset",
        TEXT.index(SECRET),
        "--length",
        len(SECRET),
        check=False,
    )
    print("exit status", result.returncode, result.stdout, result.stderr)
    return TEXT if result.returncode else TEXT.replace(SECRET, "*" * len(SECRET)), alice.read_file(
        "settings.py"
    )


run_comparison(compute_results)
