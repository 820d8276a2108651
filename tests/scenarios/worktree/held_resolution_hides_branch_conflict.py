"""A conflict that blocks `cdg export git` must be listed by `cdg conflicts`, as its error says.

A person corrects the mixed line of a conflict without a proof, so the correction is held and the
branch keeps the conflict. With --control, the person does not correct it.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_fork, create_repository


def check_conflicts():
    checkout = create_repository("checkout", {"tax.py": "rate = 7\n"})
    checkout.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(checkout, "fork")
    checkout.run_prompt("Use 8", lambda: checkout.run_edit_call("tax.py", "7", "8"))
    fork.run_prompt("Use 9", lambda: fork.run_edit_call("tax.py", "7", "9"))
    checkout.run_shell("cdg merge ../fork", check=False)
    if not IS_CONTROL:
        checkout.write_file("tax.py", "rate = 8\n")
    conflict_count = len(checkout.read_json("cdg conflicts")["conflicts"])
    paths = checkout.read_json("cdg status")["conflicted_paths"]
    result = checkout.run_shell("cdg export git --branch result", check=False)
    return (
        conflict_count == 1 and paths == ["tax.py"],
        "the conflict of the branch",
        f"{result.stderr.splitlines()[-1:]}, conflicts: {conflict_count}, paths: {paths}",
    )


run_check(check_conflicts)
