"""`cdg disable` returns while another process holds the scan lock. --control holds no lock."""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    (lock_path,) = owner.root.glob(".git/cdg/directories/*/scan.lock")
    prefix = "" if IS_CONTROL else f"flock --close {lock_path}"
    return 0, owner.run_shell(f"{prefix} timeout 60 cdg disable", check=False).returncode


run_comparison(compute_results)
