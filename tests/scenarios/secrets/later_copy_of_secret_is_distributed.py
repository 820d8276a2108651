"""A later upload of a redacted secret must not stay in the thread.

A teammate has an unsynced copy during `cdg redact --text --thread-only`. --control omits
`--thread-only`.

immediate: one upload has the whole copy, so no replica may receive it, even before the scan.
--control waits for the scan.

typed: a teammate types all but the last character, which every replica receives. The twins differ
only in the next keystroke. If it completes the secret, the scan must erase it on the node and in
every synced replica. If it is another character, the text must stay.
"""

# /// cases
# default = { duration_s = 5 }
# immediate = { duration_s = 2 }
# typed = { duration_s = 8 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import (
    SECRET,
    THREAD,
    create_shared_checkouts,
    read_cluster_files,
    start_cluster,
    sync_directories,
)


def type_twins(cluster, owner, guest):
    owner.run_shell(f"cdg sync; cdg redact --text {SECRET}")
    texts = {"secret.txt": SECRET, "harmless.txt": SECRET[:-1] + "0"}
    with cluster.open_replica(THREAD) as typist:
        typist.call_method("sync")
        for path in texts:
            typist.call_method("create_file", path=path, text="")
        for offset in range(len(SECRET)):
            if offset == len(SECRET) - 1:
                sync_directories(guest)
                assert {guest.read_file(path) for path in texts} == {SECRET[:-1]}
            for path, text in texts.items():
                typist.call_method("edit_file", path=path, splices=[[offset, 0, text[offset]]])
            typist.call_method("sync")
        wait_until(lambda: read_cluster_files(cluster)["secret.txt"] != SECRET, 30, 1)
        typist.call_method("sync")
        states = [typist.call_method("read_files")["files"], read_cluster_files(cluster)]
    sync_directories(owner, guest)
    for directory in (owner, guest):
        states.append({path: directory.read_file(path) for path in texts})
    expected = texts | {"secret.txt": "*" * len(SECRET)}
    return [expected] * 4, [{path: state[path] for path in texts} for state in states]


def compute_results():
    cluster = start_cluster()
    owner, guest = create_shared_checkouts()
    owner.write_file("settings.py", f"KEY = '{SECRET}'\n")
    if "typed" in sys.argv:
        return type_twins(cluster, owner, guest)
    guest.write_file("notes.txt", f"The key is {SECRET}.\n")
    option = "" if IS_CONTROL or "immediate" in sys.argv else "--thread-only"
    owner.run_shell(f"cdg sync; cdg redact --text {SECRET} {option}")
    sync_directories(owner, guest)
    if "immediate" in sys.argv and not IS_CONTROL:
        owner.run_shell("cdg sync")
        return {"is_received": False}, {"is_received": SECRET in owner.read_file("notes.txt")}
    is_erased = wait_until(lambda: SECRET not in read_cluster_files(cluster)["notes.txt"], 30, 1)
    return {"is_erased": True}, {"is_erased": is_erased}


run_comparison(compute_results)
