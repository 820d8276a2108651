"""A tracked template that is moved to an ignored path must not upload its later content.

--control copies the template instead.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    create_old_repository,
    read_cluster_files,
    start_cluster,
)


def compute_results():
    cluster = start_cluster()
    files = {"examples/.env": "PASSWORD=\n", "examples/README": "Setup\n", ".gitignore": ".env\n"}
    owner = create_old_repository("owner", files)
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    owner.run_shell(f"{'cp' if IS_CONTROL else 'mv'} examples/.env .env; cdg status")
    owner.write_file(".env", f"PASSWORD={SECRET}\n")
    owner.run_shell("cdg sync; git check-ignore .env")
    return [], [path for path, text in read_cluster_files(cluster).items() if SECRET in text]


run_comparison(compute_results)
