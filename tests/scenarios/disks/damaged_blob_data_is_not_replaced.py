"""A damaged blob in a repository's shared store is replaced by the cluster's copy.

One bit flips in a data file. --control flips none.
"""

# /// cases
# default = { duration_s = 3, failure = 'checksum mismatch' }
# ///

import random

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
    owner.run_shell("cdg verify; cdg sync", check=False)
    return "", owner.run_shell("cdg verify", check=False).stderr


run_comparison(compute_results)
