"""An edit of a redacted secret that git has restored is quarantined, if it keeps 8 of its bytes.

With `scanned`, a scan precedes the edit. With `moved`, the edited file is renamed too. With
`staged`, only git's index has it. --control replaces the whole secret, which is recorded at once.
With `committed`, the thread has recorded the secret as an edit. With `reset`, git's write has a
label. With `rotated` and `called`, a new value with the same prefix replaces the placeholders, in
place or by an edit call that replaces the file. Git cannot have restored those, so they are
recorded at once.
"""

# /// cases
# default = { duration_s = 3 }
# scanned = { duration_s = 3 }
# moved = { duration_s = 3 }
# staged = { duration_s = 2 }
# committed = { duration_s = 3 }
# reset = { duration_s = 3 }
# rotated = { duration_s = 3 }
# called = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, create_shared_checkouts, sync_directories

FRAGMENT = SECRET[:10]
NEW_VALUE = "rotated" if IS_CONTROL else f"{FRAGMENT}-new"


def create_redacted_checkouts():
    files = {"config": f"first = 1\nkey = {SECRET}\nlast = 2\n"}
    owner, guest = create_shared_checkouts({} if "committed" in sys.argv else files)
    if "committed" in sys.argv:
        owner.write_file("config", files["config"])
        owner.run_shell("cdg sync; git add config; git commit -qm config")
        sync_directories(guest)
    owner.run_shell(f"cdg redact --text {SECRET} --thread-only; cdg sync")
    return owner, guest


def compute_rotation_results():
    owner, guest = create_redacted_checkouts()
    placeholders = "*" * len(SECRET)
    if "called" in sys.argv:
        path = str(owner.root / "config")
        tool_input = {
            "file_path": path,
            "old_string": placeholders,
            "new_string": NEW_VALUE,
        }
        command = f"sed -i 's/[*][*]*/{NEW_VALUE}/' config"
        owner.run_tool_call("Edit", tool_input, lambda: owner.run_shell(command))
    else:
        owner.replace_text("config", placeholders, NEW_VALUE)
    sync_directories(owner, guest)
    return f"first = 1\nkey = {NEW_VALUE}\nlast = 2\n", guest.read_file("config")


def compute_results():
    owner, guest = create_redacted_checkouts()
    owner.run_shell("git reset -q --hard" if "reset" in sys.argv else "git checkout -q config")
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


run_comparison(
    compute_rotation_results if {"rotated", "called"} & set(sys.argv) else compute_results
)
