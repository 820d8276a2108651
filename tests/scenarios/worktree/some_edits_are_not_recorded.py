"""Every saved edit of which the repository has evidence reaches the thread's history.

The argument selects the edit: in a `large` file, in a `submodule`, or, without a scan, before a
`stash`, before a `commit` that is replaced, or before git has `discarded` it. --control uses a small
file, uses a plain directory, or scans first. `twins` runs the pairs of histories that no scan can
tell apart.
"""

# /// cases
# commit = { duration_s = 2 }
# discarded = { duration_s = 2, failure = '''got \{'is_recorded': False\}''' }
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
    "discarded": ("git checkout -q app.py", "HEAD"),
    "stash": ("git stash -q", "stash/$(git rev-parse stash | cut -c 1-10)"),
}
TWINS = {
    "edit": "echo marker >> app.py; git checkout -q app.py",
    "no_edit": "chmod +x app.py; git checkout -q app.py",
    "new_file": "echo marker > notes.txt; echo edit >> app.py; git stash -qu",
    "private_file": "mv ../private.txt notes.txt; echo edit >> app.py; git stash -qu",
}


def has_marker(checkout, revision):
    log = f"cdg log --oneline {revision} | cut -d ' ' -f 1 | xargs -n 1 cdg show"
    return "+marker" in checkout.run_shell(log).stdout


def run_twins():
    results = {}
    for name, script in TWINS.items():
        checkout = create_repository(name)
        checkout.run_shell(f"echo marker > ../private.txt; cdg init --thread {THREAD}")
        checkout.run_shell(f"{script}; cdg status")
        is_stashed = "stash" in script
        results[name] = has_marker(checkout, REMOVALS["stash"][1] if is_stashed else "HEAD")
        if is_stashed:
            recovery = "git stash pop -q; cdg add notes.txt; cdg show HEAD:notes.txt"
            results[f"{name}_returns"] = checkout.run_shell(recovery).stdout.endswith("marker\n")
    return {name: name.endswith("_returns") for name in results}, results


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
