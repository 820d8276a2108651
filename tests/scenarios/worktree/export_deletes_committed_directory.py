"""An export must not delete a teammate's committed files when a file and a directory have one
path.

With the argument `file`, the teammate commits the file and the thread creates the directory.
"""

import sys

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, clone_repository, create_repository


def check_exported_tree():
    committed_paths, thread_path = ["deploy/staging.sh", "deploy/production.sh"], "deploy"
    if "file" in sys.argv:
        committed_paths, thread_path = ["deploy"], "deploy/staging.sh"
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.replace_text("app.py", "compute(5)", "compute(6)")
    checkout.run_shell("cdg export git -b review")
    teammate = clone_repository(checkout, "teammate")
    teammate.run_shell("git switch -q review")
    for path in committed_paths:
        teammate.write_file(path, "echo committed by the teammate\n")
    teammate.run_shell("git add -A; git commit -qm deploy; git push -q origin review")
    checkout.write_file("release" if IS_CONTROL else thread_path, "echo written in the thread\n")
    export = checkout.run_shell("cdg export git -b review", check=False)
    tree_paths = checkout.run_shell("git ls-tree -r --name-only review").stdout.split()
    is_kept = set(committed_paths) <= set(tree_paths)
    return (
        is_kept,
        f"branch review has {committed_paths}",
        f"{tree_paths}, exit status {export.returncode}",
    )


run_check(check_exported_tree)
