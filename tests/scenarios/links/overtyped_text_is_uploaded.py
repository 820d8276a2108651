"""In Neovim, a person types 13 characters, overtypes them in Replace mode and saves. No version
may hold the 13 characters.

--control deletes them with `C` before typing the replacement.
"""

from support.case import CDG, IS_CONTROL, ROOT, run_check
from support.conversations import Checkout
from support.local_cluster import Cluster

TYPED_TEXT = "madeup4phrase"


def check_case():
    cluster = Cluster()
    checkout = Checkout("shop", {"notes.txt": "notes\n"}, cluster=cluster)
    checkout.run_cdg("init", "--thread", "shop/notes")
    replacement = "x" * len(TYPED_TEXT)
    checkout.run_neovim(
        "notes.txt",
        f'type_keys("O{TYPED_TEXT}<Esc>") '
        f'type_keys("0{"C" if IS_CONTROL else "R"}{replacement}<Esc>") vim.cmd("write")',
    )
    assert checkout.read_file("notes.txt") == replacement + "\nnotes\n", (
        "Neovim has not saved the change"
    )
    checkout.run_cdg("sync")
    checkout.run_cdg("clone", "shop/notes", ROOT / "reader")
    reader = Checkout("reader", user="reader", cluster=cluster)
    actor, last_sequence = reader.run_cdg("blame", f"notes.txt:1:{len(replacement)}")[
        "delta"
    ].split("-")
    versions = [f"{actor}-{sequence:08x}" for sequence in range(int(last_sequence, 16) + 1)]
    matches = [
        version
        for version in versions
        if TYPED_TEXT in reader.run_process([CDG, "show", f"{version}:notes.txt"]).stdout
    ]
    return (
        not matches,
        f"no version with {TYPED_TEXT!r} in another user's clone",
        f"versions {matches}",
    )


run_check(check_case)
