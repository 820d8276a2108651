"""An acknowledged version of an LFS file can be restored after `git lfs prune`. --control does
not prune.
"""

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, create_repository, start_cluster


def compute_results():
    start_cluster()
    checkout = create_repository("checkout")
    checkout.run_shell(
        "git lfs install --local; git lfs track '*.dat'; echo committed > model.dat; git add "
        "-A; git commit -qm model"
    )
    checkout.run_shell(
        f"git init -q --bare ../origin.git; git remote add origin file://{ROOT}/origin.git; "
        "git push -q origin main"
    )
    checkout.run_shell(f"cdg init --thread {THREAD}; echo first edit > model.dat; cdg sync")
    version = ",".join(checkout.read_json("cdg status")["version"])
    checkout.run_shell(
        "echo second edit > model.dat; cdg sync; git commit -qam update; git push -q origin main"
    )
    if not IS_CONTROL:
        checkout.run_shell("git lfs prune")
    checkout.run_shell(f"cdg restore --source {version} model.dat", check=False)
    return "first edit\n", checkout.read_file("model.dat")


run_comparison(compute_results)
