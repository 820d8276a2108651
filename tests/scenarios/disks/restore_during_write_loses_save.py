"""A store that is restored in place during a write's fsync must not confirm that write and lose it.

strace delays the fsync, as a slow disk would. The write may also fail. --control restores the store
before the write.
"""

# /// cases
# default = { duration_s = 4, needs = ["strace"] }
# ///

import subprocess
import threading
from pathlib import Path

from support.case import IS_CONTROL, ROOT, run_checked, run_comparison, wait_until
from support.replicas import Replica, RpcError

STORE, BACKUP, THREAD = ROOT / "store", ROOT / "backup", "project/thread"


def get_log_size():
    return sum(path.stat().st_size for path in STORE.glob("*.log"))


def compute_results():
    with Replica(STORE, THREAD, {}) as replica:
        replica.call_method("append_message", role="user", text="in the backup")
    run_checked("cp", "-a", STORE, BACKUP)
    writer, results = Replica(STORE, THREAD, {}), []
    writer.call_method("append_message", role="user", text="rolled back")
    process_id = writer.process.pid
    tracing = "-f -qq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=2s"
    subprocess.Popen(["strace", *tracing.split(), "-p", str(process_id)])
    assert wait_until(lambda: "TracerPid:\t0" not in Path(f"/proc/{process_id}/status").read_text())
    if IS_CONTROL:
        run_checked("cp", "-a", f"{BACKUP}/.", STORE)
    log_size = get_log_size()
    write = threading.Thread(
        target=lambda: results.append(writer.try_method("append_message", role="user", text="new"))
    )
    write.start()
    if not IS_CONTROL:
        assert wait_until(lambda: get_log_size() > log_size)
        run_checked("cp", "-a", f"{BACKUP}/.", STORE)
        assert not results, "the write was answered before the restore had ended"
    write.join()
    writer.kill_process()
    try:
        texts = Replica(STORE, THREAD, {}).list_texts()
    except RpcError:
        outcome = "confirmed" if isinstance(results[0], dict) else "refused"
        return "an open store", f"a {outcome} write, and {Path(f'{STORE}.log').read_text()}"
    return True, isinstance(results[0], RpcError) or "new" in texts


run_comparison(compute_results)
