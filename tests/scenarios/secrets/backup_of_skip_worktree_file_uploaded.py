"""The text that `skip-worktree` hides must not be uploaded through a backup copy.

`sed -i.bak` on a skip-worktree file with a local password uploads `config.ini.bak` in clear
text. --control makes the file ignored instead.
"""

# /// cases
# default = { duration_s = 8 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    files = {"config.ini": "port = 80\n", ".gitignore": "config.ini\n" * IS_CONTROL}
    owner = create_repository("owner", files)
    if not IS_CONTROL:
        owner.run_shell("git update-index --skip-worktree config.ini")
    owner.write_file("config.ini", f"port = 80\npassword = {SECRET}\n")
    owner.run_shell(
        f"cdg init --thread {THREAD}; sed -i.bak s/80/81/ config.ini; sleep 6; cdg sync"
    )
    return [], [path for path, text in read_cluster_files(cluster).items() if SECRET in text]


run_comparison(compute_results)
