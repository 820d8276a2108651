"""An edit of a redacted secret that git has restored is quarantined, if it keeps 8 of its bytes.

With `scanned`, a scan precedes the edit. With `moved`, the edited file is renamed too. With
`staged`, only git's index has it. --control replaces the whole secret, which is recorded at once.
"""

# /// cases
# default = { duration_s = 3, failure = 'got .True, True' }
# scanned = { duration_s = 3, failure = 'got .True, True' }
# moved = { duration_s = 3, failure = 'got .True, True' }
# staged = { duration_s = 2, failure = 'got True$' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, create_shared_checkouts, sync_directories

FRAGMENT = SECRET[:10]
NEW_VALUE = "rotated" if IS_CONTROL else f"{FRAGMENT}-new"


def compute_results():
    owner, guest = create_shared_checkouts({"config": f"first = 1\nkey = {SECRET}\nlast = 2\n"})
    owner.run_shell(f"cdg redact --text {SECRET} --thread-only; cdg sync; git checkout -q config")
    if "scanned" in sys.argv:
        owner.run_shell("cdg status")
    path = "moved" if {"moved", "staged"} & set(sys.argv) else "config"
    owner.replace_text("config", SECRET, NEW_VALUE)
    (owner.root / "config").rename(owner.root / path)
    if "staged" in sys.argv:
        owner.run_shell("git add -A; git diff HEAD | git apply -R")
    owner.run_shell("cdg sync", check=False)
    search = owner.run_shell(f"cdg redact --text {FRAGMENT} --dry-run --thread-only", check=False)
    is_recorded = "nothing matches" not in search.stderr
    if "staged" in sys.argv:
        return False, is_recorded
    guest.run_shell("cdg switch main; echo teammate >> config; cdg sync")
    owner.run_shell("cdg sync", check=False)
    is_kept = NEW_VALUE in owner.read_file(path)
    quarantined_paths = owner.read_json("cdg status")["quarantined_paths"]
    owner.run_shell(f"cdg add {path}")
    sync_directories(owner, guest)
    is_shared = NEW_VALUE in guest.read_file(path)
    expected = (False, True, [] if IS_CONTROL else [path], True)
    return expected, (is_recorded, is_kept, quarantined_paths, is_shared)


run_comparison(compute_results)
