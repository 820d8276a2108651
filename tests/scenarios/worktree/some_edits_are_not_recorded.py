"""Every saved edit reaches the thread's history.

The argument selects the edit: in a `large` file, in a `submodule`, or before a `stash` without a
scan. --control uses a small file, uses a plain directory, or scans before the stash.
"""

# /// cases
# large = { duration_s = 2, failure = '''got \{'is_recorded': False\}''' }
# stash = { duration_s = 2 }
# submodule = { duration_s = 2, failure = '''got \{'is_recorded': False\}''' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository

LARGE_FILE_BYTES = (64 << 20) + 1


def compute_results():
    checkout, variant = create_repository("checkout"), sys.argv[1]
    if variant == "submodule":
        create_repository("library")
        checkout.run_shell(
            "mkdir library; cp app.py library; git add library"
            if IS_CONTROL
            else "git -c protocol.file.allow=always submodule add -q ../library"
        )
        checkout.run_shell("git commit -qm library")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    if variant == "stash":
        scan = "cdg status" if IS_CONTROL else "true"
        checkout.run_shell(f"echo marker >> app.py; {scan}; git stash -q; cdg status")
        stash = checkout.run_shell("git rev-parse stash").stdout[:10]
        log = "cdg log --oneline " + ("HEAD" if IS_CONTROL else f"stash/{stash}")
        changes = checkout.run_shell(f"{log} | cut -d ' ' -f 1 | xargs -n 1 cdg show")
        is_recorded = "+marker" in changes.stdout
    else:
        path = "data.bin" if variant == "large" else "library/app.py"
        checkout.run_shell(f"echo marker >> {path}")
        if variant == "large" and not IS_CONTROL:
            checkout.run_shell(f"truncate --size {LARGE_FILE_BYTES} {path}")
        is_recorded = "marker" in checkout.run_shell(f"cdg show HEAD:{path}", check=False).stdout
    return {"is_recorded": True}, {"is_recorded": is_recorded}


run_comparison(compute_results)
