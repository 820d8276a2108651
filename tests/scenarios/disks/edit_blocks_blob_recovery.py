"""After damage to the shared blob store, the documented recovery must also work with an edited
file.

A bit flips in the blob log, the user edits an imported file, deletes `watermark` and syncs.
--control edits the file after the recovery.
"""

# /// cases
# default = { duration_s = 8 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import UserCheckout


def compute_results():
    cluster = Cluster()
    checkout = UserCheckout("alice", cluster.variables, {"tax.py": "RATE = 7\n"})
    checkout.run_cdg("init", "--thread", "web/one")
    checkout.run_cdg("sync")
    directory = checkout.root / ".git/cdg/blobs"
    (log_path,) = directory.glob("*.log")
    content = bytearray(log_path.read_bytes())
    content[content.index(b"RATE = 7")] ^= 1
    log_path.write_bytes(content)
    if not IS_CONTROL:
        checkout.write_file("tax.py", "RATE = 8\n")
    print(checkout.run_cdg("sync", check=False).stderr)
    (directory / "watermark").unlink()
    for command in ("verify", "sync", "verify", "sync"):
        print(command, checkout.run_cdg(command, check=False).stderr)
    checkout.write_file("tax.py", "RATE = 8\n")
    result = checkout.run_cdg("sync", check=False)
    clone = UserCheckout("clone", cluster.variables)
    cluster.run_command("clone", "web/one", clone.root)
    return ("", "RATE = 8\n"), (result.stderr, clone.read_file("tax.py"))


run_comparison(compute_results)
