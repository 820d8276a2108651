"""A command must wait for a lock's holder that a CPU limiter stops and resumes repeatedly."""

# /// cases
# default = { duration_s = 6, needs = ["flock"] }
# ///

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.case import require_trigger, run_comparison
from support.directories import THREAD, create_repository
from support.lock_holder import pause_lock_holder


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    holder = pause_lock_holder(checkout)
    checkout.write_file("new.py", "new = 1\n")
    command = ThreadPoolExecutor().submit(checkout.run_shell, "cdg add new.py", check=False)
    for _ in range(25):
        start_time = time.monotonic()
        holder.send_signal(signal.SIGCONT)
        time.sleep(0.002)
        holder.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        require_trigger(time.monotonic() - start_time < 1, "the limiter itself was delayed")
    holder.kill()
    return 0, command.result().returncode


run_comparison(compute_results)
