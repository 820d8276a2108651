"""An export must include a file that the exported `.gitignore` does not ignore.

A fork removes the rule `lib/` and adds `lib/parser.py`. The disk of `--repository` still has
that rule. --control omits the rule.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository


def compute_results():
    owner = create_repository("owner", {".gitignore": "" if IS_CONTROL else "lib/\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(owner, "parser")
    fork.run_shell(": > .gitignore; cdg add --reset-ignore-rules")
    fork.write_file("lib/parser.py", "tokens = []\n")
    fork.run_shell("cdg export git -b review --repository ../owner")
    paths = owner.run_shell("git ls-tree -r --name-only review").stdout.split()
    return [".gitignore", "app.py", "lib/parser.py"], paths


run_comparison(compute_results)
