"""`cdg run` and its command are killed. Later edits must not be linked to its prompt.

person: a person then saves a file.
retry: another `cdg run` then writes a file, for another prompt.
The control sends SIGTERM instead of SIGKILL.
"""

# /// cases
# person = { duration_s = 2 }
# retry = { duration_s = 2 }
# ///

import os
import signal
import sys

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.cluster_commands import start_process
from support.sandboxes import create_sandbox, list_blamed_prompts


def compute_results():
    sandbox, first_id, second_id = create_sandbox("FIRST", "SECOND")
    process = start_process(
        ["run", "--cause", first_id, "--", "sh", "-c", "touch ../started; exec sleep 300"],
        cwd=sandbox.root,
        start_new_session=True,
    )
    assert wait_until((ROOT / "started").exists), "the command did not start"
    os.killpg(process.pid, signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    process.wait()
    if "retry" in sys.argv:
        sandbox.run_shell(f"cdg run --cause {second_id} -- sh -c 'echo later > later.txt'")
        return ["SECOND"], list_blamed_prompts(sandbox, "later.txt")
    sandbox.run_shell("cdg status")
    sandbox.write_file("later.txt", "later\n")
    return [], list_blamed_prompts(sandbox, "later.txt")


run_comparison(compute_results)
