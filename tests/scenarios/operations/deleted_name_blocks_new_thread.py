"""A new thread whose name is taken gets a free name. That must also hold if the other thread was
deleted.

--control does not delete the other thread.
"""

import json

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository, create_user


def measure():
    cluster = Cluster()
    run_alice, run_bob = create_user(cluster, "alice"), create_user(cluster, "bob")
    alice, bob = (
        create_repository("alice", {"a.py": "old\n"}),
        create_repository("bob", {"a.py": "new\n"}),
    )
    run_alice(alice, "init", "--thread", "web/fix-login")
    run_alice(alice, "sync")
    if not IS_CONTROL:
        cluster.run_command("threads", "delete", "web/fix-login", "--yes")
    run_bob(bob, "init", "--thread", "web/fix-login")
    (bob / "a.py").write_text("new\nbob's edit\n")
    for _ in range(2):
        result = run_bob(bob, "sync", "--json", check=False)
    if result.returncode:
        return "bob's edit is uploaded", result.stderr.strip()
    run_alice(ROOT, "clone", json.loads(result.stdout)["thread"], "clone")
    return repr("new\nbob's edit\n"), repr((ROOT / "clone/a.py").read_text())


run_comparison(measure)
