"""The command of `nohup cdg run` ignores SIGHUP.

The control omits `cdg run`.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.sandboxes import create_sandbox


def compute_results():
    sandbox, message_id = create_sandbox("GENERATE")
    prefix = [] if IS_CONTROL else ["cdg", "run", "--cause", message_id, "--"]
    result = sandbox.run_process(["nohup", *prefix, "sh", "-c", "kill -HUP $$"], check=False)
    return 0, result.returncode


run_comparison(compute_results)
