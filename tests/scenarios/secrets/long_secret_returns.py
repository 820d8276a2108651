"""The cluster must erase a later upload of a redacted text of 300,000 bytes.

--control uses 1,000 bytes.
"""

# /// cases
# default = { duration_s = 4 }
# ///

import random

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import (
    create_shared_checkouts,
    read_cluster_files,
    start_cluster,
    sync_directories,
)


def compute_results():
    cluster, secret = (
        start_cluster(),
        random.Random(1).randbytes(500 if IS_CONTROL else 150_000).hex(),
    )
    owner, guest = create_shared_checkouts()
    owner.write_file("settings.py", f"KEY = '{secret}'\n")
    sync_directories(owner, guest)
    result = owner.run_shell("cdg redact --text -", check=False, input_text=secret)
    if result.returncode:
        return "exit status 0", result.stderr
    guest.write_file("deploy.sh", f"unlock {secret} now\n")
    sync_directories(guest)
    return True, wait_until(lambda: secret not in read_cluster_files(cluster)["deploy.sh"], 60, 1)


run_comparison(compute_results)
