"""After a merge and an agent's shell edit, a person revises that line and deletes the merged
lines. The thread must equal the disk. --control makes the first edit without a call.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    create_fork(checkout, "fork").run_shell("seq -f 'merged_helper_%g = 2' 6 >> app.py")
    checkout.run_shell("cdg merge fork")
    (checkout.run_shell if IS_CONTROL else checkout.run_shell_call)("sed -i 1iimport_os app.py")
    checkout.send_hook("Stop")
    checkout.run_shell("cdg status; sed -i '/merged/d; s/import_os/import_os, sys/' app.py")
    return 1, checkout.run_shell("cdg show HEAD:app.py").stdout.count("import_os")


run_comparison(compute_results)
