"""A fork's removal of a file does not conflict with a `chmod` that both sides have made and merged.

--control omits the owner's `chmod`.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository


def compute_results():
    owner = create_repository("owner", {"run.sh": "exec app\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(owner, "fork")
    for directory in [fork] if IS_CONTROL else [fork, owner]:
        directory.run_shell_call("chmod +x run.sh")
    owner.run_shell("cdg merge fork")
    fork.run_shell_call("rm run.sh")
    owner.run_shell("cdg merge fork", check=False)
    return [], [conflict["kind"] for conflict in owner.read_json("cdg conflicts")["conflicts"]]


run_comparison(compute_results)
