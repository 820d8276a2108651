"""`cdg redact --text` erases a secret of several lines that cdg has stored with other line endings.

The checkout has `core.autocrlf=true`. An agent writes a key file with CRLF, which cdg records with
LF. The user passes that file to the command. It must erase the secret, or exit with status 1. The
control has no conversion.

crlf_copy: nothing is converted. One file has the secret with LF, and another has it with CRLF. In
the control both have LF.
"""

# /// cases
# default = { duration_s = 3, failure = 'got .*license.key.\] and status 0' }
# crlf_copy = { duration_s = 3, failure = 'got .*license.key.\] and status 0' }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster

LINES = ["Ab3dE6gH9jK2mN5pQ8sT1vW4", "Yz7bC0eF3hI6kL9nO2qR5tU8", "wX1zA4cD7fG0iJ3lM6oP9rS2"]
LF_TEXT, CRLF_TEXT = ("".join(line + ending for line in LINES) for ending in ("\n", "\r\n"))


def check_behavior():
    cluster = start_cluster()
    checkout = create_repository("checkout")
    has_copy = "crlf_copy" in sys.argv
    if not has_copy and not IS_CONTROL:
        checkout.run_shell("git config core.autocrlf true")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Add the license key")
    checkout.run_write_call("license.key", LF_TEXT if has_copy else CRLF_TEXT)
    if has_copy:
        checkout.run_write_call("windows/license.key", LF_TEXT if IS_CONTROL else CRLF_TEXT)
    checkout.send_hook("Stop")
    checkout.run_shell("cdg sync")

    result = checkout.run_shell("cdg redact --text - < license.key", check=False)
    files = read_cluster_files(cluster)
    paths = sorted(path for path, text in files.items() if LINES[1] in text)
    return (
        not paths or result.returncode == 1,
        "no file with the secret in a new replica, or status 1",
        f"{paths} and status {result.returncode}",
    )


run_check(check_behavior)
