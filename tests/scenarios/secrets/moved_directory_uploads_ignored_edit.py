"""A clone without git must not upload its edit of an ignored `.env` after a move.

The owner moves the template and removes its directory. --control keeps the directory.
"""

# /// cases
# remove = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    Directory,
    create_shared_checkouts,
    read_cluster_files,
    start_cluster,
    sync_directories,
)


def compute_results():
    cluster, plain = start_cluster(), Directory("plain")
    owner, guest = create_shared_checkouts({"lib/.env": "PASSWORD=\n", "lib/README": "Setup\n"})
    owner.write_file(".gitignore", ".env\n")
    sync_directories(owner, guest)
    owner.run_shell(f"cdg clone {THREAD} ../plain")
    owner.run_shell("mv lib/.env .env" + "; rm -r lib" * (not IS_CONTROL))
    sync_directories(plain, owner, plain)
    plain.write_file(".env", f"PASSWORD={SECRET}\n")
    sync_directories(plain)
    return [], [path for path, text in read_cluster_files(cluster).items() if SECRET in text]


run_comparison(compute_results)
