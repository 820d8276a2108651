"""An export that succeeds must have the thread's deletions.

An export is merged with `git merge --squash` and its default message, into a branch with a
teammate's edit of the same file. The thread then deletes an exported line. The next export to
that branch must delete it or fail. --control merges without --squash.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, clone_repository, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}; git branch release")
    owner.replace_text("app.py", "value_25 =", "DEBUG = True\nvalue_25 =")
    owner.run_shell("cdg export git -b review")
    teammate = clone_repository(owner, "teammate", "-b release")
    teammate.replace_text("app.py", "compute(3)", "correct(3)")
    option = "--no-commit" if IS_CONTROL else "--squash"
    teammate.run_shell(
        f"git commit -qam edit; git merge {option} origin/review; git commit --no-edit; git push"
    )
    owner.replace_text("app.py", "DEBUG = True\n", "")
    is_exported = owner.run_shell("cdg export git -b release", check=False).returncode == 0
    return 0, is_exported * owner.run_shell("git show release:app.py").stdout.count("DEBUG")


run_comparison(compute_results)
