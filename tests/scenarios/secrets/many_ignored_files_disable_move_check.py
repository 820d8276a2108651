"""An untracked file that predates the thread must stay local after a move and then a save.

The trigger is 1,000 ignored object files, whose empty samples reach MAX_SAMPLE_COUNT.
--control has 900.
"""

# /// cases
# default = { duration_s = 4 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster, checkout = start_cluster(), create_repository("checkout", {".gitignore": "*.o\n"})
    for index in range(900 if IS_CONTROL else 1000):
        checkout.write_file(f"module_{index}.o", b"\x7fELF\0")
    checkout.write_file("notes.txt", "".join(f"private note {index}\n" for index in range(20)))
    checkout.run_shell(f"cdg init --thread {THREAD}; mv notes.txt old_notes.txt")
    checkout.run_shell("sed -i 's/note 3/note three/' old_notes.txt; cdg sync")
    return [".gitignore", "app.py"], sorted(read_cluster_files(cluster))


run_comparison(compute_results)
