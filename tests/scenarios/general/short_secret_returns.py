"""After `cdg redact --text` exits with 0, the cluster erases a later upload of that text.

The text has 7 bytes. --control uses 8 bytes. `long` requires that for 100,000 bytes.

twins: the later upload of the 7 bytes is either the secret or an unrelated equal text. The command
must exit 1, the upload must stay intact, and a repeated command must erase it.
"""

# /// cases
# default = { duration_s = 2 }
# long = { duration_s = 4 }
# twins = { duration_s = 8 }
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

    if "twins" in sys.argv and not IS_CONTROL:
        # A scan follows each upload of a project that has a fingerprint.
        guest.write_file("marker.txt", "an-erased-marker\n")
        owner.run_shell("cdg redact --text an-erased-marker", check=False)
        sync_directories(guest)
        assert wait_until(lambda: "*" in read_cluster_files(cluster)["marker.txt"], 25, 1)
        outcome = result.returncode, "8 " in result.stderr, list_leaks()
        owner.run_shell(f"cdg redact --text {secret}", check=False)
        sync_directories(guest)
        is_erased = not list_leaks() and secret not in guest.read_file("deploy.sh")
        return ((1, True, ["deploy.sh"]), True), (outcome, is_erased)
    if not IS_CONTROL and result.returncode and "long" not in sys.argv:
        return [], []
    wait_until(lambda: not list_leaks() or time.sleep(1), 25)
    return [], list_leaks()


run_comparison(compute_results)
