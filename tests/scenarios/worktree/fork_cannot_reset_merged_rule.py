"""A fork can reset a rule that it has merged from its checkout and then deleted.

--control scans between the merge and the deletion.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository


def compute_results():
    owner = create_repository("owner", {".gitignore": "*.log\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(owner, "fork")
    owner.run_shell("echo '*.csv' >> .gitignore; cdg status")
    fork.run_shell("echo pass > new.py; cdg merge main" + "; cdg status" * IS_CONTROL)
    fork.run_shell("sed -i /csv/d .gitignore; cdg add --reset-ignore-rules")
    print(fork.run_shell("echo 1 > data.csv; cdg status").stdout)
    return "1\n", fork.run_shell("cdg show HEAD:data.csv", check=False).stdout


run_comparison(compute_results)
