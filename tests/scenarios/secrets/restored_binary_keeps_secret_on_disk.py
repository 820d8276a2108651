"""A redacted binary file that returns is a secret from a backup, or the repair of a mistaken
redaction. Both are quarantined: the bytes stay on that disk, also after a later redaction, no
replica gets them, `cdg add` explains why it cannot record them, and `cdg restore` erases them.

other_path: it returns at another path.
whole: the whole file was erased, and the copy must not be recorded as an empty file.
repair: the user first withdraws the redaction with --allow.
With --control, the returning copy has other bytes, and is an ordinary file.
"""

# /// cases
# default = { duration_s = 3 }
# other_path = { duration_s = 3 }
# repair = { duration_s = 3 }
# "repair whole" = { duration_s = 3 }
# whole = { duration_s = 3 }
# ///

import random
import sys

from support.case import IS_CONTROL, ROOT, list_files_containing, run_comparison
from support.directories import SECRET, create_shared_checkouts, sync_directories

IS_WHOLE = "whole" in sys.argv
PATH = "copy.bin" if IS_WHOLE or "other_path" in sys.argv else "data.bin"
CONTENT = b"\xff\0" + random.Random(1).randbytes(4000) + SECRET.encode()
MASKED_CONTENT = None if IS_WHOLE else CONTENT.replace(SECRET.encode(), b"*" * len(SECRET))


def read_contents(*directories):
    paths = [directory.root / PATH for directory in directories]
    return [path.read_bytes() if path.exists() else None for path in paths]


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.write_file("data.bin", CONTENT)
    target = "--path data.bin" if IS_WHOLE else f"--text {SECRET}"
    owner.run_shell(f"cdg sync; cdg redact {target}; cdg sync")
    assert SECRET.encode() not in (owner.root / "data.bin").read_bytes()
    copy = CONTENT[:-1] if IS_CONTROL else CONTENT
    owner.write_file(PATH, copy)
    if "repair" in sys.argv:
        owner.run_shell(f"cdg redact --text {SECRET} --allow")
    if IS_CONTROL:
        sync_directories(owner, guest)
        return True, read_contents(owner, guest) == [copy, copy]
    owner.run_shell("cdg sync", check=False)
    guest.run_shell("cdg sync; cdg redact --text 'value_17 = compute'")
    sync = owner.run_shell("cdg sync", check=False)
    add = owner.run_shell(f"cdg add {PATH}", check=False)
    guest.run_shell("cdg sync")
    checks = {
        "sync_names_file": sync.returncode == 1 and PATH in sync.stderr,
        "add_fails": add.returncode == 1 and "redacted" in add.stderr,
        "is_listed": owner.read_json("cdg status")["quarantined_paths"] == [PATH],
        "is_kept": read_contents(owner, guest) == [CONTENT, MASKED_CONTENT],
        "applies_later_redaction": "value_17" not in owner.read_file("app.py"),
    }
    owner.run_shell(f"cdg restore {PATH}")
    sync_directories(owner, guest)
    checks["is_erased"] = read_contents(owner, guest) == [MASKED_CONTENT] * 2
    checks["has_no_copy"] = not list_files_containing(ROOT, SECRET)
    return [], [name for name, is_passed in checks.items() if not is_passed]


run_comparison(compute_results)
