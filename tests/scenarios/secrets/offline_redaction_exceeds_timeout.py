"""Without a reachable cluster, `cdg redact --timeout-ms 200` must end within 20 s.

--control names no server.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}; echo {SECRET} > notes.txt")
    variables = "" if IS_CONTROL else "CDG_SERVER=127.0.0.1:1 CDG_TOKEN=unused"
    command = f"{variables} timeout 20 cdg redact --text {SECRET} --timeout-ms 200"
    has_timed_out = checkout.run_shell(command, check=False).returncode == 124
    return {"has_timed_out": False}, {"has_timed_out": has_timed_out}


run_comparison(compute_results)
