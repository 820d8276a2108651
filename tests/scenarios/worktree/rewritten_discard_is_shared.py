"""A guest's `git clean` is held or announced, although the guest then writes that path again.

In the twin, `overwritten`, the guest replaces the file without git. With `similar`, the new text
has a word of the old one. With `restored`, git restores a committed line, which the guest then
replaces. Each of those runs with git and without. Both must leave git's directory unchanged, and
give the owner a notice, either of whose commands restores the text. With `edited`, the guest writes
into the file, which git never does. --control scans after `git clean`.
"""

# /// cases
# default = { duration_s = 2 }
# overwritten = { duration_s = 2 }
# similar = { duration_s = 3 }
# restored = { duration_s = 3 }
# binary = { duration_s = 3 }
# edited = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

# The path, its shared text, the text that replaces that, and the git command that discards it.
TWINS = {
    "similar": ("draft.txt", b"first\n", b"first draft\n", "git clean -qf"),
    "restored": ("config", b"limit = 2\n", b"size = 3\n", "git diff-files -p | git apply -R"),
    "binary": ("draft.bin", b"\xff\0first", b"\xff\0second", "git clean -qf"),
}
# Everything in the git directory, apart from the state of cdg, with its times and content.
EVIDENCE_COMMAND = (
    "find .git -path .git/cdg -prune -o -printf '%p %i %T@ %C@\\n' -type f -exec cksum {} +"
)


def replace_shared_text(path, old_text, new_text, discard_command, command_key):
    name = f"{command_key}-{discard_command.split()[0]}"
    files = {"config": "limit = 1\n"}
    owner, guest = create_shared_checkouts(files, f"{name}-owner", f"{name}-guest", f"shop/{name}")
    guest.write_file(path, old_text)
    sync_directories(guest, owner)
    evidence = guest.run_shell(EVIDENCE_COMMAND).stdout
    guest.run_shell(discard_command)
    assert guest.run_shell(EVIDENCE_COMMAND).stdout == evidence, "git has left evidence"
    guest.write_file("../saved", new_text)
    guest.run_shell(f"mv ../saved {path}; cdg sync")
    output = owner.run_cdg("sync").stdout
    shared_text = (owner.root / path).read_bytes()
    (notice,) = owner.read_json("cdg status")["replacements"]
    is_printed = f"REPLACED: {path}" in output and notice[command_key] in output
    owner.run_shell(notice[command_key])
    sync_directories(owner, guest)
    notices = [side.read_json("cdg status")["replacements"] for side in (owner, guest)]
    return shared_text, is_printed, (guest.root / path).read_bytes(), notices


def compute_results():
    for name in TWINS.keys() & sys.argv:
        path, old_text, new_text, git_command = TWINS[name]
        return [(new_text, True, old_text, [[], []])] * 4, [
            replace_shared_text(path, old_text, new_text, command, command_key)
            for command in (git_command, "true")
            for command_key in ("revert_command", "restore_command")
        ]
    owner, guest = create_shared_checkouts()
    guest.run_shell("echo first > draft.txt")
    sync_directories(guest, owner)
    if "edited" not in sys.argv:
        guest.run_shell("rm draft.txt" if "overwritten" in sys.argv else "git clean -qf")
    if IS_CONTROL:
        guest.run_shell("cdg status")
    guest.write_file("draft.txt", "second\n")
    sync_directories(guest, owner)
    return ("second\n" if "edited" in sys.argv else "first\n", []), (
        owner.read_file("draft.txt"),
        owner.read_json("cdg status")["replacements"],
    )


run_comparison(compute_results)
