"""`cdg run` gets a command line that only a shell could run. It must not record the secret in it.

assignment: the first word assigns a variable.
quoted: the program and its arguments are one word.
The control passes the same line to `sh -c`.
"""

# /// cases
# assignment = { duration_s = 2 }
# quoted = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET
from support.sandboxes import create_sandbox


def compute_results():
    sandbox, message_id = create_sandbox("DEPLOY")
    command = [f"deploy {SECRET}"] if "quoted" in sys.argv else [f"API_KEY={SECRET}", "deploy"]
    if IS_CONTROL:
        command = ["sh", "-c", " ".join(command)]
    sandbox.run_cdg("run", "--cause", message_id, "--", *command, check=False)
    lines = sandbox.run_cdg("log", "--all").stdout.splitlines()
    return [], [line.strip() for line in lines if SECRET in line]


run_comparison(compute_results)
