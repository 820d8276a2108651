"""`cdg redact` with the read role erases nothing, because the host would refuse the redaction.

--control uses the write role, and the text is erased.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_shared_checkouts, start_cluster


def compute_results():
    cluster = start_cluster()
    _, guest = create_shared_checkouts({"config": f"key = {SECRET}\n"})
    role = f"{THREAD.split('/')[0]}={'write' if IS_CONTROL else 'read'}"
    token = cluster.run_command("token", "create", "--user", "guest", "--role", role).stdout
    guest.variables["CDG_TOKEN"] = token.strip()
    status = guest.run_cdg("redact", "--text", SECRET, check=False).returncode
    sync_status = guest.run_cdg("sync", check=False).returncode
    expected = (0, False, 0) if IS_CONTROL else (1, True, 0)
    return expected, (status, SECRET in guest.read_file("config"), sync_status)


run_comparison(compute_results)
