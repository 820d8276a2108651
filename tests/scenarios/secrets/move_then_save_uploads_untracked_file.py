"""An untracked file that predates the thread must stay local after a move and then a save.

--control omits the save.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster, checkout = start_cluster(), create_repository("checkout")
    checkout.write_file("notes.txt", "".join(f"private note {index}\n" for index in range(20)))
    checkout.run_shell(f"cdg init --thread {THREAD}; mv notes.txt old_notes.txt")
    if not IS_CONTROL:
        checkout.run_shell("sed -i 's/note 3/note three/' old_notes.txt")
    checkout.run_shell("cdg sync")
    return ["app.py"], sorted(read_cluster_files(cluster))


run_comparison(compute_results)
