"""After `cdg redact --allow`, a restore must not make the cluster erase that text again.

A host name is redacted by mistake, the nightly backup runs, and `--allow` ends the redaction.
Bob then writes the name in a file. --control takes the backup after `--allow`.
"""

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.operations import create_repository, create_user

TEXT = "billing.internal.example"
CONTENT = f'HOST = "{TEXT}"\n'


def measure():
    cluster = Cluster()
    run_alice, run_bob = create_user(cluster, "alice"), create_user(cluster, "bob")
    alice, bob = (
        create_repository("alice", {"a.py": "pass\n"}),
        create_repository("bob", {"settings.py": ""}),
    )
    run_alice(alice, "init", "--thread", "web/alice")
    (alice / "a.py").write_text(f"# {TEXT}\n")
    run_alice(alice, "redact", "--text", TEXT)
    if not IS_CONTROL:
        cluster.run_command("backup", ROOT / "backup")
    run_alice(alice, "redact", "--text", TEXT, "--allow")
    if IS_CONTROL:
        cluster.run_command("backup", ROOT / "backup")
    run_bob(bob, "init", "--thread", "web/bob")
    (bob / "settings.py").write_text(CONTENT)

    def is_text_erased():
        run_bob(bob, "sync")
        return (bob / "settings.py").read_text() != CONTENT

    assert not wait_until(is_text_erased, 5), "the text is erased before the restore"
    cluster.restore_backup("restored", ROOT / "backup")
    wait_until(is_text_erased, 12)
    return CONTENT.strip(), (bob / "settings.py").read_text().strip()


run_comparison(measure)
