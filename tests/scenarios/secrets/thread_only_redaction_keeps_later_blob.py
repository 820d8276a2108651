"""After `cdg redact --text --thread-only`, a later binary file of that thread must not deliver the
secret. --control omits `--thread-only`.
"""

# /// cases
# default = { duration_s = 20, failure = 'got ..is_erased.: False' }
# ///

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import SECRET, create_shared_checkouts, start_cluster, sync_directories


def compute_results():
    start_cluster()
    owner, guest = create_shared_checkouts()
    owner.write_file("settings.py", f"KEY = '{SECRET}'\n")
    owner.run_shell(f"cdg sync; cdg redact --text {SECRET} {'' if IS_CONTROL else '--thread-only'}")
    guest.write_file("keys.bin", b"\xff\0" + SECRET.encode())
    sync_directories(guest)

    def is_erased():
        owner.run_shell("cdg sync", check=False)
        path = owner.root / "keys.bin"
        return path.exists() and SECRET.encode() not in path.read_bytes()

    return {"is_erased": True}, {"is_erased": wait_until(is_erased, 20, 1)}


run_comparison(compute_results)
