"""`cdg export git` must keep a teammate's revert.

The user commits two edits of a file, and a teammate reverts the second on the target branch. An
export of an edit to another file must not bring the reverted line back. --control omits the
first commit.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, clone_repository, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    if not IS_CONTROL:
        owner.replace_text("app.py", "compute(3)", "correct(3)")
        owner.run_shell("cdg status; git commit -qam first")
    owner.replace_text("app.py", "compute(15)", "faulty(15)")
    owner.run_shell("cdg status; git commit -qam second; git branch release")
    teammate = clone_repository(owner, "teammate", "-b release")
    teammate.run_shell("git revert --no-edit HEAD; git push -q")
    owner.write_file("notes.md", "An unrelated change\n")
    owner.run_shell("cdg export git -b release")
    lines = owner.run_shell("git show release:app.py").stdout.splitlines()
    return "value_15 = compute(15)", lines[14]


run_comparison(compute_results)
