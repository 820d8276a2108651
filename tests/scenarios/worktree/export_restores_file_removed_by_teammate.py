"""`cdg export git` must keep a teammate's removal of a file.

The thread renames a file and renames it back, with no net change. An export to a branch on
which a teammate has removed that file must not add it again. --control omits the renames.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, clone_repository, create_repository


def compute_results():
    owner = create_repository("owner", {"legacy.py": "import obsolete_module\n"})
    owner.run_shell(f"cdg init --thread {THREAD}; git branch release")
    teammate = clone_repository(owner, "teammate", "-b release")
    teammate.run_shell("git rm -q legacy.py; git commit -qm removal; git push -q")
    if not IS_CONTROL:
        owner.run_shell("mv legacy.py legacy.off; cdg status; mv legacy.off legacy.py; cdg status")
    owner.replace_text("app.py", "compute(3)", "correct(3)")
    owner.run_shell("cdg export git -b release", check=False)
    return ["app.py"], owner.run_shell("git ls-tree --name-only release").stdout.split()


run_comparison(compute_results)
