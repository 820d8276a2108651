"""An edit of a redacted secret that git has restored is quarantined, if it keeps 8 of its bytes.

With `scanned`, a scan precedes the edit. With `moved`, the edited file is renamed too. With
`staged`, only git's index has it. With `committed`, the thread has recorded the secret as an edit.
With `reset`, git's write has a label. With `agent`, an edit call makes the edit. With `redirected`,
the secret returns to the same inode. Its twin is `prefix`, in which a new value with the same
prefix is typed over the placeholders. A `rotated` value without that prefix, and one that is
`called` by an edit call, are recorded at once. So is that of --control, which replaces the whole
secret. With `renamed` and `removed`, the redacted file has left the path that git restores.
"""

# /// cases
# default = { duration_s = 3 }
# scanned = { duration_s = 3 }
# moved = { duration_s = 3 }
# staged = { duration_s = 2 }
# committed = { duration_s = 3 }
# reset = { duration_s = 3 }
# agent = { duration_s = 3 }
# redirected = { duration_s = 3 }
# prefix = { duration_s = 3 }
# rotated = { duration_s = 3 }
# called = { duration_s = 3 }
# renamed = { duration_s = 3 }
# removed = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, create_shared_checkouts, sync_directories

FRAGMENT = SECRET[:10]
NEW_VALUE = "rotated" if IS_CONTROL or "rotated" in sys.argv else f"{FRAGMENT}-new"
PLACEHOLDERS = "*" * len(SECRET)
RESTORE_COMMANDS = {
    "reset": "git reset -q --hard",
    "redirected": "git show HEAD:config > config",
    "prefix": "true",
    "renamed": "mv config renamed; cdg sync; git checkout -q config",
    "removed": "rm config; cdg resolve config || true; cdg sync; git checkout -q config",
}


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
    if "called" in sys.argv:
        path = str(owner.root / "config")
        tool_input = {
            "file_path": path,
            "old_string": PLACEHOLDERS,
            "new_string": NEW_VALUE,
        }
        command = f"sed -i 's/[*][*]*/{NEW_VALUE}/' config"
        owner.run_tool_call("Edit", tool_input, lambda: owner.run_shell(command))
    else:
        owner.replace_text("config", PLACEHOLDERS, NEW_VALUE)
    sync_directories(owner, guest)
    return f"first = 1\nkey = {NEW_VALUE}\nlast = 2\n", guest.read_file("config")


def compute_results():
    owner, guest = create_redacted_checkouts()
    commands = (RESTORE_COMMANDS[name] for name in sys.argv if name in RESTORE_COMMANDS)
    owner.run_shell(next(commands, "git checkout -q config"))
    if "scanned" in sys.argv:
        owner.run_shell("cdg status")
    path = "moved" if {"moved", "staged"} & set(sys.argv) else "config"
    edit_file = owner.run_edit_call if "agent" in sys.argv else owner.replace_text
    edit_file("config", PLACEHOLDERS if "prefix" in sys.argv else SECRET, NEW_VALUE)
    (owner.root / "config").rename(owner.root / path)
    if "staged" in sys.argv:
        owner.run_shell("git add -A; git diff HEAD | git apply -R")
    owner.run_shell("cdg sync", check=False)
    search = owner.run_shell(f"cdg redact --text {FRAGMENT} --dry-run --thread-only", check=False)
    is_recorded = "nothing matches" not in search.stderr
    if "staged" in sys.argv:
        return False, is_recorded
    if {"renamed", "removed"} & set(sys.argv):
        sync_directories(guest)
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
