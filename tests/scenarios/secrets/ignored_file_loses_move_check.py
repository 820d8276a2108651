"""An ignored file must stay local after a move and then a save.

The trigger is 600 ignored object files, whose empty samples reach half of MAX_SAMPLE_COUNT.
--control has 400.
"""

# /// cases
# default = { duration_s = 4 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    checkout = create_repository("checkout", {".gitignore": "*.o\nsecrets.ini\n"})
    for index in range(400 if IS_CONTROL else 600):
        checkout.write_file(f"module_{index}.o", b"\x7fELF\0")
    checkout.write_file("secrets.ini", "".join(f"private key {index}\n" for index in range(20)))
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync; mv secrets.ini old.txt")
    checkout.run_shell("sed -i 's/key 3/key three/' old.txt; cdg sync")
    return [".gitignore", "app.py"], sorted(read_cluster_files(cluster))


run_comparison(compute_results)
