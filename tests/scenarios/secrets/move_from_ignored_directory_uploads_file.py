"""A file that is moved out of an ignored directory must not be recorded until it is added.

--control ignores the file by its own name instead of its directory.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    rule = "private/*.json" if IS_CONTROL else "private/"
    checkout = create_repository("checkout", {".gitignore": f"{rule}\n"})
    checkout.write_file("private/credentials.json", f'["{SECRET}"]\n')
    checkout.run_shell(f"sleep 2; cdg init --thread {THREAD}; cdg sync; sleep 1")
    checkout.run_shell("mv private/credentials.json .; cdg sync")
    return [".gitignore", "app.py"], sorted(read_cluster_files(cluster))


run_comparison(compute_results)
