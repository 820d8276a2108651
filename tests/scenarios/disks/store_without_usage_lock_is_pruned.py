"""A store whose usage lock could not be taken must not be pruned with a confirmed save.

strace fails one `flock` of `cdg rpc` with ENOLCK, and delays the rename of `cdg sync --prune`. The
open or the write may fail. --control omits the error.
"""

# /// cases
# default = { duration_s = 6, needs = ["strace"] }
# ///

import subprocess
from types import SimpleNamespace

from support.case import CDG, IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import create_repository, start_cluster
from support.replicas import Replica, RpcError

THREAD, TRACE_PATH = "shop/first", ROOT / "trace"


def compute_results():
    start_cluster()
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    [store] = (checkout.root / ".git/cdg/stores").glob("*/store")
    checkout.run_shell("cdg init --thread shop/second; cdg sync")
    injection = [] if IS_CONTROL else ["-e", "inject=flock:error=ENOLCK:when=1"]
    prefix = ["strace", "-qq", "-o", "/dev/null", "-P", store, "-e", "trace=flock", *injection]
    writer = Replica(store, THREAD, {}, SimpleNamespace(prefix=prefix))
    writer.try_method("get_status")
    tracing = ["-P", store.parent, "-e", "trace=rename", "-e", "inject=rename:delay_enter=3s"]
    pruner = subprocess.Popen(
        ["strace", "-o", TRACE_PATH, *tracing, CDG, "sync", "--prune"], cwd=checkout.root
    )
    wait_until(
        lambda: (
            pruner.poll() is not None
            or (TRACE_PATH.exists() and "rename(" in TRACE_PATH.read_text())
        )
    )
    result = writer.try_method("append_message", role="user", text="saved")
    assert pruner.wait() == 0
    if isinstance(result, RpcError):
        return True, True
    return True, store.exists() and "saved" in Replica(store, THREAD, {}).list_texts()


run_comparison(compute_results)
