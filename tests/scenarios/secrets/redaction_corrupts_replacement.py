"""Three leaked values are replaced and synced, and then redacted. The current file holds none of
them, so it must not change. --control deletes the old lines in one save and adds the new lines
in another, so that they share no character.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import read_cluster_files
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

SECRETS = [
    "3f2b8c1e-7a4d-4e9b-a1c5-0d6e8f7a9b21",
    "XX.Qm7xT2pLw9Rk4ZsB.Xy12Zz99Lk",
    "wJalr/K7MDENG+bPxRfiCYQ==",
]
OLD_TEXT = 'import os\nBILLING = "{}"\nMAIL = "{}"\nSTORAGE = "{}"\n'.format(*SECRETS)
NEW_TEXT = (
    'import os\nBILLING = "9c1d4e7a-2b3f-4c8d-b6e0-5a7f1d3c8e42"\nMAIL = os.environ.get("MAIL")\n'
    'STORAGE = "Zp0qe/T9HHAQW+mNvDkuEEw=="\n'
)


def compute_results():
    cluster = Cluster()
    alice = Checkout("alice", cluster.variables, {"settings.py": "import os\n"})
    alice.run_cdg("init", "--thread", "shop/keys")
    for text in [OLD_TEXT, *(["import os\n"] if IS_CONTROL else []), NEW_TEXT]:
        alice.write_file("settings.py", text)
        alice.run_cdg("sync")
    for secret in SECRETS:
        alice.run_cdg("redact", "--text", secret)
    alice.run_cdg("sync")
    return {NEW_TEXT}, {
        alice.read_file("settings.py"),
        read_cluster_files(cluster, "shop/keys")["settings.py"],
    }


run_comparison(compute_results)
