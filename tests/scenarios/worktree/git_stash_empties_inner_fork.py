"""After `git stash -u` in a checkout that contains a fork, merging the fork must not remove the
checkout's files.
"""

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository


def check_merged_files():
    checkout = create_repository("checkout", {"README.md": "Install the package.\n"})
    checkout.run_shell(f"cdg init --thread {THREAD}")
    fork_path = "../refactor" if IS_CONTROL else "refactor"
    if checkout.run_shell(f"cdg fork {fork_path}", check=False).returncode != 0:
        return True, "no file is removed", "the fork is refused"
    checkout.replace_text(f"{fork_path}/app.py", "compute(5)", "fixed_rate(5)")
    checkout.run_shell(f"(cd {fork_path}; cdg status); git stash -uq")
    merge = checkout.run_shell("cdg merge refactor", check=False)
    removed_paths = checkout.run_shell("git ls-files --deleted").stdout.split()
    return (
        not removed_paths,
        "no file is removed",
        f"removed={removed_paths}, exit status {merge.returncode}",
    )


run_check(check_merged_files)
