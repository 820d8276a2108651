"""A redaction must not change a thread that never held the text.

Alice replaces CHANGEME in a committed connection URL with a password, and redacts the URL. Bob's
thread has only the committed file. --control redacts only the password.
"""

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository, create_user, replace_text, run_git

URL, PASSWORD = "postgres://app:CHANGEME@db.internal:5432/app", "q7vk2xw9zj4h"
CONTENT = f'DATABASE_URL = "{URL}"\n'


def measure():
    cluster = Cluster()
    run_alice, run_bob = create_user(cluster, "alice"), create_user(cluster, "bob")
    alice, bob, later = (
        create_repository("alice", {"settings.py": CONTENT}),
        ROOT / "bob",
        ROOT / "later",
    )
    for directory in (bob, later):
        run_git(ROOT, "clone", "-q", alice, directory)
    run_bob(bob, "init", "--thread", "web/bob")
    run_bob(bob, "sync")
    run_alice(alice, "init", "--thread", "web/alice")
    replace_text(alice / "settings.py", "CHANGEME", PASSWORD)
    run_alice(alice, "sync")
    print(
        run_alice(
            alice, "redact", "--text", PASSWORD if IS_CONTROL else URL.replace("CHANGEME", PASSWORD)
        ).stdout
    )
    run_bob(bob, "sync")
    run_bob(later, "init", "--thread", "web/later")
    run_bob(later, "sync")
    run_bob(later, "sync")
    print("git status of bob:", run_git(bob, "status", "--short").strip())
    return [CONTENT.strip()] * 2, [
        (directory / "settings.py").read_text().strip() for directory in (bob, later)
    ]


run_comparison(measure)
