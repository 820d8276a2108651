"""Variants of the move of a tracked file that an ignore rule matches.

`secret`: a clone without git must not upload its edit of the ignored, untracked `.env`; the
control copies the template. `twice`: a guest's second move of a directory must keep the owner's
file; the control moves it once. `plain`: as `twice`, for one move in a clone without git; the
control uses a git checkout.
"""

# /// cases
# plain = { duration_s = 3 }
# secret = { duration_s = 3 }
# twice = { duration_s = 3 }
# ///

import sys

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
    owner, guest = create_shared_checkouts(
        {
            "examples/.env": "PASSWORD=\n",
            "examples/README": "Setup\n",
            "lib/rates.csv": "7\n",
            "lib/tax.py": "RATE = 7\n",
        }
    )
    owner.write_file(".gitignore", ".env\n*.csv\n")
    sync_directories(owner, guest)
    owner.run_shell(f"cdg clone {THREAD} ../plain")
    if "secret" in sys.argv:
        owner.run_shell_call(f"{'cp' if IS_CONTROL else 'mv'} examples/.env .env")
        sync_directories(owner, plain)
        plain.write_file(".env", f"PASSWORD={SECRET}\n")
        sync_directories(plain)
        return [], [path for path, text in read_cluster_files(cluster).items() if SECRET in text]
    directory = plain if "plain" in sys.argv and not IS_CONTROL else guest
    for command in (
        ["mv lib src", "mv src pkg"] if "twice" in sys.argv and not IS_CONTROL else ["mv lib pkg"]
    ):
        directory.run_shell_call(command)
    sync_directories(directory, owner)
    print(directory.read_json("cdg status")["warnings"])
    return "./pkg/rates.csv\n", owner.run_shell("find . -name rates.csv").stdout


run_comparison(compute_results)
