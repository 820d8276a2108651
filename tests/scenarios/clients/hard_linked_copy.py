"""Editing a copy of a closed store must not damage the original.

The trigger is a copy with hard links (`cp -al`). --control copies with `cp -a`.
"""

import os
import subprocess

from support.case import IS_CONTROL, ROOT, run_check
from support.stores import get_outcome, open_replica


def check_promise():
    with open_replica("original") as replica:
        replica.create_file("notes.txt", "saved and not yet synced")
    subprocess.run(
        ["cp", "-a" if IS_CONTROL else "-al", ROOT / "original", ROOT / "copy"], check=True
    )
    with open_replica("copy") as replica:
        # A fix may refuse these writes.
        for _index in range(300):
            get_outcome(replica.append_message, "tool", os.urandom(1000).hex())
    with open_replica("original") as replica:
        files = get_outcome(replica.read_files)
    if isinstance(files, Exception):
        (ROOT / "original/watermark").unlink(missing_ok=True)
        with open_replica("original") as replica:
            print("after deleting watermark:", get_outcome(replica.read_files))
    expected = {"notes.txt": "saved and not yet synced"}
    return files == expected, f"the original to read {expected}", repr(files)


run_check(check_promise)
