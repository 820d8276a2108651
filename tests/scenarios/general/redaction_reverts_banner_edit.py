"""A redaction erases only its text, and does not undo an edit of a comment that consists of
asterisks.

Another thread redacts a key in a committed file: with --path (`path`), or with --text before
this thread starts (`later`). A fork of this thread then edits the banner of that file. --control
uses a banner without adjacent asterisks.
"""

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    Directory,
    clone_repository,
    create_repository,
    read_cluster_files,
    start_cluster,
)


def compute_results():
    cluster = start_cluster()
    old_banner, new_banner = (
        f"/* Settings {('-' if IS_CONTROL else '*') * 11}*/",
        "/* Settings of a shop. */",
    )
    text = f'{old_banner}\nint port = 80;\nchar *key = "{SECRET}";\n'
    alice, fork = create_repository("alice", {"settings.c": text}), Directory("fork")
    bob = clone_repository(alice, "bob")
    alice.run_shell("cdg init --thread shop/first; cdg sync")
    if "later" in sys.argv:
        alice.run_shell(f"cdg redact --text {SECRET}")
        bob.run_shell(f"cdg init --thread {THREAD}")
    else:
        bob.run_shell(f"cdg init --thread {THREAD}; cdg sync")
        alice.run_shell(
            f"cdg redact --path settings.c --offset {text.index(SECRET)} --length {len(SECRET)}"
        )
    bob.run_shell("cdg fork ../fork; cdg sync")
    fork.replace_text("settings.c", old_banner, new_banner)
    fork.run_shell("cdg sync; cdg status")
    texts = [fork.read_file("settings.c"), read_cluster_files(cluster, branch="fork")["settings.c"]]
    return [new_banner] * 2, [text.splitlines()[0] for text in texts]


run_comparison(compute_results)
