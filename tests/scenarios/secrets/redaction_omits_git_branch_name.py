"""`cdg redact --text` erases its text in the name of a git branch, or exits with status 1.

A prompt and the checkout's git branch have a confidential name. In the control, the name of a
branch of the thread has it instead.
"""

# /// cases
# default = { duration_s = 10 }
# ///

from support.case import IS_CONTROL, list_files_containing, run_check, wait_until
from support.directories import THREAD, create_repository, start_cluster
from support.operations import read_metrics

NAME = "acme-acquisition"


def check_behavior():
    cluster = start_cluster()
    checkout = create_repository("checkout")
    if not IS_CONTROL:
        checkout.run_shell(f"git switch -qc {NAME}")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt=f"Prepare the {NAME}")
    checkout.send_hook("Stop")
    if IS_CONTROL:
        checkout.run_shell(f"cdg fork ../fork -b {NAME}")
    checkout.run_shell("cdg sync")

    status = checkout.run_cdg("redact", "--text", NAME, check=False).returncode
    assert wait_until(lambda: read_metrics(cluster, 1)["cdg_pending_erasures"] == 0)
    assert wait_until(lambda: "Prepare" in cluster.run_command("search").stdout, 60)
    remains = {
        "is_found": THREAD in cluster.run_command("threads", "--git-branch", NAME).stdout,
        "is_on_node": bool(list_files_containing(cluster.directory, NAME)),
    }
    return (
        status == 1 or not any(remains.values()),
        "status 1, or no remaining copy",
        f"status {status} and {remains}",
    )


run_check(check_behavior)
