"""Alice replaces a leaked key by one with the same prefix, and Bob redacts it before she syncs. Her
file must not change, and the cluster must lack the prefix until she runs `cdg add`.
--control syncs the replacement before the redaction.

identifier: the prefix is random.
twin: the prefix is the secret, so she runs `cdg restore`, and no replica may keep it.
rpc: a program without a checkout wrote the replacement, which gets exactly the placeholders.
"""

# /// cases
# default = { duration_s = 2 }
# identifier = { duration_s = 2 }
# "identifier twin" = { duration_s = 2 }
# rpc = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_shared_checkouts, read_cluster_files, start_cluster

PREFIX = "Ak4Pq2Lm9Tz6" if "identifier" in sys.argv else "xx-live-v03"
SECRET = f"{PREFIX}-Qm7xT2pLw9Rk4ZsB"
OLD_TEXT = f'import os\nBILLING = "{SECRET}"\n'
NEW_TEXT = OLD_TEXT.replace("Qm7xT2pLw9Rk4ZsB", "Hn3cV8yDu5Ge1JaF")
MASKED_TEXT = NEW_TEXT.replace(f"{PREFIX}-", "*" * len(f"{PREFIX}-"))


def redact_secret(bob):
    # The command exits 1 if it sees the replacement, because it keeps the prefix.
    bob.run_shell(f"cdg sync; cdg redact --text {SECRET}", check=not IS_CONTROL)


def replace_by_rpc(cluster, bob):
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("sync")
        splice = [OLD_TEXT.index("Qm7x"), 16, "Hn3cV8yDu5Ge1JaF"]
        replica.call_method("edit_file", path="settings.py", splices=[splice])
        if IS_CONTROL:
            replica.call_method("sync")
        redact_secret(bob)
        replica.call_method("sync")
        text = replica.call_method("read_file", path="settings.py")["text"]
    expected_text = NEW_TEXT if IS_CONTROL else MASKED_TEXT
    return {expected_text}, {text, read_cluster_files(cluster)["settings.py"]}


def compute_results():
    cluster = start_cluster()
    alice, bob = create_shared_checkouts({"settings.py": "import os\n"})
    alice.write_file("settings.py", OLD_TEXT)
    alice.run_shell("cdg sync")
    if "rpc" in sys.argv:
        return replace_by_rpc(cluster, bob)
    alice.write_file("settings.py", NEW_TEXT)
    alice.run_shell("cdg sync" if IS_CONTROL else "cdg status")
    redact_secret(bob)
    status = alice.run_shell("cdg sync", check=False).returncode
    state = status, alice.read_file("settings.py"), read_cluster_files(cluster)["settings.py"]
    if IS_CONTROL:
        return (0, NEW_TEXT, NEW_TEXT), state
    command, final_text = ("restore", MASKED_TEXT) if "twin" in sys.argv else ("add", NEW_TEXT)
    alice.run_shell(f"cdg {command} settings.py; cdg sync")
    bob.run_shell("cdg sync")
    texts = {directory.read_file("settings.py") for directory in (alice, bob)}
    texts.add(read_cluster_files(cluster)["settings.py"])
    return ((1, NEW_TEXT, MASKED_TEXT), {final_text}), (state, texts)


run_comparison(compute_results)
