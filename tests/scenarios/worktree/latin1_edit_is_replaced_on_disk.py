"""A save of a Latin-1 file that replaces a teammate's line must stay on disk.

--control keeps the received line.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories


def compute_results():
    paths = [f"legacy_{index}.txt" for index in range(6)]
    files = {path: f"{path} caf\xe9\n{SOURCE_TEXT}".encode("latin-1") for path in paths}
    checkouts, lost_paths = create_shared_checkouts(files), []
    for index, path in enumerate(paths):
        sender, receiver = checkouts[index % 2], checkouts[1 - index % 2]
        sender.run_shell(f"sed -i '3a # TODO' {path}")
        sync_directories(sender, receiver)
        replacement = "" if IS_CONTROL else "s/# TODO/limit = 5/; "
        receiver.run_shell(
            f"sed '{replacement}20a typed = 1' {path} > ../buffer; cp ../buffer {path}"
        )
        sync_directories(receiver, sender)
        if "typed" not in receiver.read_file(path):
            lost_paths.append(path)
    return [], lost_paths


run_comparison(compute_results)
