"""An ignored file must stay local if it gets a password and the name of a removed template.

No scan runs between the save, the move and the removal. With --control, a scan follows the save.
"""

# /// cases
# default = { duration_s = 4, failure = 'got ..config/app.ini..' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster

TEMPLATE = "".join(f"option_{index} = {index * 7919}\n" for index in range(20)) + "password = \n"


def compute_results():
    cluster = start_cluster()
    files = {".gitignore": "private/\n", "app.ini": TEMPLATE, "config/README": "x\n"}
    checkout = create_repository("checkout", files)
    checkout.run_shell(f"mkdir private; cdg init --thread {THREAD}")
    checkout.write_file("private/app.ini", TEMPLATE)
    checkout.run_shell("sleep 2; cdg sync")
    checkout.run_shell(f"sed -i 's/^password = .*/password = {SECRET}/' private/app.ini")
    if IS_CONTROL:
        checkout.run_shell("cdg sync")
    checkout.run_shell("rm app.ini; mv private/app.ini config/; cdg sync")
    return [], [path for path, text in read_cluster_files(cluster).items() if SECRET in text]


run_comparison(compute_results)
