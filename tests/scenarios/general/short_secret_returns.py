"""After `cdg redact --text` exits with 0, the cluster erases a later upload of that text.

The text has 7 bytes. --control uses 8 bytes. `any_status` requires that after exit status 1 too.
So does `long`, with a text of 100,000 bytes.
"""

# /// cases
# default = { duration_s = 2 }
# any_status = { duration_s = 27, failure = '''got \['deploy\.sh'\]''' }
# long = { duration_s = 4 }
# ///

import random
import sys
import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import (
    SECRET,
    create_shared_checkouts,
    read_cluster_files,
    start_cluster,
    sync_directories,
)


def compute_results():
    cluster, secret = start_cluster(), SECRET[: 8 if IS_CONTROL else 7]
    if "long" in sys.argv:
        secret = random.Random(1).randbytes(500 if IS_CONTROL else 50_000).hex()
    owner, guest = create_shared_checkouts()
    owner.write_file("settings.py", f"PIN = '{secret}'\n")
    sync_directories(owner, guest)
    guest.write_file("deploy.sh", f"unlock {secret} now\n")
    guest.run_shell("cdg status")
    result = owner.run_shell(f"cdg redact --text {secret}", check=False)
    sync_directories(owner, guest)

    def list_leaks():
        return [path for path, text in read_cluster_files(cluster).items() if secret in text]

    if not IS_CONTROL and result.returncode and not {"any_status", "long"} & {*sys.argv}:
        return [], []
    wait_until(lambda: not list_leaks() or time.sleep(1), 25)
    return [], list_leaks()


run_comparison(compute_results)
