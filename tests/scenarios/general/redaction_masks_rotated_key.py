"""A new value that replaces a redacted key is recorded as it is.

Two keys were written into a file in splices of 3 characters, last splice first, and both are
redacted. A fork that still has them replaces one, with a value of `equal` or `similar` length.
--control writes the splices in order.
"""

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    Directory,
    create_shared_checkouts,
    read_cluster_files,
    start_cluster,
)

SECOND_SECRET = "Hn3cV8yDu5Ge1JaF"


def compute_results():
    cluster = start_cluster()
    (owner, guest), fork = create_shared_checkouts(), Directory("fork")
    text = f"FIRST_KEY = '{SECRET}'\nDEBUG = False\nSECOND_KEY = '{SECOND_SECRET}'\n"
    splices = [[offset, 0, text[offset : offset + 3]] for offset in range(0, len(text), 3)]
    if not IS_CONTROL:
        splices = [[0, 0, piece] for _, _, piece in reversed(splices)]
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("sync")
        replica.call_method("create_file", path="settings.py", text="")
        replica.call_method("edit_file", path="settings.py", splices=splices)
        replica.call_method("sync")
    guest.run_shell("cdg sync; cdg fork ../fork")
    owner.run_shell(f"cdg sync; cdg redact --text {SECRET}; cdg redact --text {SECOND_SECRET}")
    guest.run_shell("cdg sync")
    new_key = "Wb6oK0iNr2Xt7MqC" + ("" if "equal" in sys.argv else "9z")
    fork.replace_text("settings.py", SECRET, new_key)
    fork.run_shell("cdg sync; cdg status")
    texts = {
        "disk": fork.read_file("settings.py"),
        "cluster": read_cluster_files(cluster, branch="fork")["settings.py"],
    }
    return dict.fromkeys(texts, new_key), {
        location: text.split("'")[1] for location, text in texts.items()
    }


run_comparison(compute_results)
