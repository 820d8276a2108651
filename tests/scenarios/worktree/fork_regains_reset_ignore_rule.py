"""A rule that a fork has removed and reset must not return with an unrelated rule of its
checkout.

--control omits the checkout's unrelated rule.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository


def compute_results():
    owner = create_repository("owner", {".gitignore": "*.csv\n*.log\n*.pyc\n*.so\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(owner, "fork")
    fork.run_shell("sed -i /csv/d .gitignore; cdg add --reset-ignore-rules")
    if not IS_CONTROL:
        owner.run_shell("echo '*.o' >> .gitignore")
    fork.run_write_call("rates.csv", "7\n")
    result = owner.run_shell("cdg merge fork")
    print(result.stdout, result.stderr, fork.read_json("cdg status")["warnings"])
    return "7\n", owner.read_file("rates.csv")


run_comparison(compute_results)
