"""Every saved edit of which the repository has evidence reaches the thread's history.

The argument selects the edit: in a `large` file, in a `submodule`, or, without a scan, before a
`stash` or before a `commit` that is replaced. --control uses a small file, uses a plain directory,
or scans first. `twins` discards an edit, and discards no edit: git's state is equal in both, and
the thread equals the disk.
"""

# /// cases
# commit = { duration_s = 2 }
# large = { duration_s = 2 }
# stash = { duration_s = 2 }
# submodule = { duration_s = 2 }
# twins = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository

LARGE_FILE_BYTES = (64 << 20) + 1
# The command that removes the edit from the disk, and the branch that then has it.
REMOVALS = {
    "commit": (
        "git commit -qam edit; git reset -q --hard HEAD~",
        "commit/$(git rev-parse ORIG_HEAD | cut -c 1-10)",
    ),
    "stash": ("git stash -q", "stash/$(git rev-parse stash | cut -c 1-10)"),
}
TWINS = {
    "edit": "echo marker >> app.py; git checkout -q app.py",
    "no_edit": "chmod +x app.py; git checkout -q app.py",
}
# Commit IDs depend on the time, so the objects are compared by type and size.
PRINT_GIT_STATE = """git status --porcelain; git ls-files --stage; git reflog --all --format=%gs
git cat-file --batch-all-objects --batch-check='%(objecttype) %(objectsize)' | sort"""


def has_marker(checkout, revision):
    log = f"cdg log --oneline {revision} | cut -d ' ' -f 1 | xargs -n 1 cdg show"
    return "+marker" in checkout.run_shell(log).stdout


def run_twins():
    git_states = set()
    for name, script in TWINS.items():
        checkout = create_repository(name)
        checkout.run_shell(f"cdg init --thread {THREAD}; {script}")
        git_states.add(checkout.run_shell(PRINT_GIT_STATE).stdout)
        assert checkout.run_shell("cdg show HEAD:app.py").stdout == checkout.read_file("app.py")
    return 1, len(git_states)


def compute_results():
    variant = sys.argv[1]
    if variant == "twins":
        return run_twins()
    checkout = create_repository("checkout")
    if variant == "submodule":
        create_repository("library")
        checkout.run_shell(
            "mkdir library; cp app.py library; git add library"
            if IS_CONTROL
            else "git -c protocol.file.allow=always submodule add -q ../library"
        )
        checkout.run_shell("git commit -qm library")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    if variant in REMOVALS:
        scan, (removal, branch) = "cdg status" if IS_CONTROL else "true", REMOVALS[variant]
        checkout.run_shell(f"echo marker >> app.py; {scan}; {removal}; cdg status")
        is_recorded = has_marker(checkout, "HEAD" if IS_CONTROL else branch)
    else:
        path = "data.bin" if variant == "large" else "library/app.py"
        checkout.run_shell(f"echo marker >> {path}")
        if variant == "large" and not IS_CONTROL:
            checkout.run_shell(f"truncate --size {LARGE_FILE_BYTES} {path}")
        is_recorded = "marker" in checkout.run_shell(f"cdg show HEAD:{path}", check=False).stdout
    return {"is_recorded": True}, {"is_recorded": is_recorded}


run_comparison(compute_results)
