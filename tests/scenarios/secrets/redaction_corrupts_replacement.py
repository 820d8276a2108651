"""Alice replaces three leaked values, and Bob redacts them before she syncs. Her file holds none
of them, so it must not change. --control syncs the replacements before the redaction.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, read_cluster_files, start_cluster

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
    cluster = start_cluster()
    alice, bob = create_shared_checkouts({"settings.py": "import os\n"})
    alice.write_file("settings.py", OLD_TEXT)
    alice.run_shell("cdg sync")
    alice.write_file("settings.py", NEW_TEXT)
    alice.run_shell("cdg sync" if IS_CONTROL else "cdg status")
    bob.run_shell("cdg sync")
    for secret in SECRETS:
        bob.run_shell(f"cdg redact --text {secret}")
    alice.run_shell("cdg sync")
    return {NEW_TEXT}, {alice.read_file("settings.py"), read_cluster_files(cluster)["settings.py"]}


run_comparison(compute_results)
