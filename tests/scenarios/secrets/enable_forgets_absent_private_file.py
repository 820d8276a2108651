"""An untracked file that predates the thread must stay local when it returns.

It is moved out of the checkout during `cdg disable` and `cdg enable`, and then moved back.
--control omits those two commands.
"""

# /// cases
# default = { duration_s = 5 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    owner = create_repository("owner")
    owner.write_file("customers.csv", SECRET)
    owner.run_shell(f"cdg init --thread {THREAD}; mv customers.csv ..; cdg sync")
    if not IS_CONTROL:
        owner.run_shell("cdg disable; cdg enable --project shop")
    owner.run_shell("mv ../customers.csv .; cdg sync")
    return ["app.py"], sorted(read_cluster_files(cluster))


run_comparison(compute_results)
