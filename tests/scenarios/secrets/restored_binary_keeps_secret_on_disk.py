"""A redacted binary file that returns, as from a backup, is erased on disk like any later copy.

other_path: it returns at another path.
whole: the whole file was erased. The copy must stay on disk, and not be recorded as an empty file.
warning: the copy may be the last one, so it must stay on disk, and `cdg status` must name it.
With --control, the returning copy has one more byte.
"""

# /// cases
# default = { duration_s = 32, failure = 'got .*: False' }
# other_path = { duration_s = 32, failure = 'got .*: False' }
# warning = { duration_s = 2 }
# "warning whole" = { duration_s = 2 }
# whole = { duration_s = 2, failure = 'got .*: False' }
# ///

import random
import sys

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import SECRET, create_shared_checkouts, sync_directories

IS_WHOLE = "whole" in sys.argv
PATH = "copy.bin" if IS_WHOLE or "other_path" in sys.argv else "data.bin"
CONTENT = b"\xff\0" + random.Random(1).randbytes(4000) + SECRET.encode()


def compute_results():
    owner, guest = create_shared_checkouts()
    (owner.root / "data.bin").write_bytes(CONTENT)
    target = "--path data.bin" if IS_WHOLE else f"--text {SECRET}"
    owner.run_shell(f"cdg sync; cdg redact {target}; cdg sync")
    assert SECRET.encode() not in (owner.root / "data.bin").read_bytes()
    copy = CONTENT + b"\0" * IS_CONTROL
    (owner.root / PATH).write_bytes(copy)
    if "warning" in sys.argv:
        output = owner.run_shell(f"cdg redact --text {SECRET} --allow; cdg sync; cdg status 2>&1")
        warning = f"{PATH} {'is empty' if IS_WHOLE else 'has placeholders'} in the thread"
        is_kept = (owner.root / PATH).read_bytes() == copy
        return (True, not IS_CONTROL), (is_kept, warning in output.stdout)
    expected = [copy.replace(SECRET.encode(), b"*" * len(SECRET))] * 2
    if IS_WHOLE:
        expected = [copy, copy if IS_CONTROL else None]

    def compare_files():
        sync_directories(owner, guest)
        paths = [owner.root / PATH, guest.root / PATH]
        return [path.read_bytes() if path.exists() else None for path in paths] == expected

    is_expected = compare_files() if IS_WHOLE else wait_until(compare_files, 30, 1)
    return {"is_expected": True}, {"is_expected": is_expected}


run_comparison(compute_results)
