"""A damaged blob in a repository's shared store is replaced by the cluster's copy.

One bit flips in a data file, and `cdg verify` finds it. --control flips none.
offline: that command has no server, so the next sync downloads the blob.
read: a read finds it, in a new thread of the same commit.
"""

# /// cases
# default = { duration_s = 3 }
# offline = { duration_s = 3 }
# read = { duration_s = 3 }
# ///

import random
import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, start_cluster


def compute_results():
    start_cluster()
    generator = random.Random(0)
    files = {f"{index}.txt": generator.randbytes(40_000).hex() for index in range(5)}
    owner = create_repository("owner", files)
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    path = max(owner.root.glob(".git/cdg/blobs/data/*"), key=lambda path: path.stat().st_size)
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= not IS_CONTROL
    path.write_bytes(content)
    if "offline" in sys.argv:
        result = owner.run_shell("env -u CDG_SERVER cdg verify", check=False)
        assert IS_CONTROL or "sync to download" in result.stderr, result.stderr
    elif "read" in sys.argv:
        reads = "; ".join(f"cdg show HEAD:{name}" for name in files)
        owner.run_shell(f"cdg init --thread shop/second; cdg sync; {reads}", check=False)
    else:
        owner.run_shell("cdg verify")
    owner.run_shell("cdg sync")
    texts = {name: owner.run_shell(f"cdg show HEAD:{name}").stdout for name in files}
    return ("", True), (owner.run_shell("cdg verify", check=False).stderr, texts == files)


run_comparison(compute_results)
