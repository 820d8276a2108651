"""The input of a call that writes an ignored file is omitted.

A script passes a plain word to another, which writes it to an ignored file, removes that file,
and creates a report beside it. --control creates no report.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, start_cluster

SECRET = "swordfish"


def compute_results():
    cluster = start_cluster()
    script = 'echo "$1" > deploy/signing.key\nrm deploy/signing.key\n' + (
        "" if IS_CONTROL else "echo signed > deploy/report.txt\n"
    )
    scripts = {"deploy/sign.sh": 'sh deploy/inner.sh "$1"\n', "deploy/inner.sh": script}
    checkout = create_repository("checkout", {".gitignore": "*.key\n", **scripts})
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Sign the release")
    checkout.run_shell_call(f"sh deploy/sign.sh {SECRET}")
    checkout.send_hook("Stop")
    checkout.run_shell("cdg sync")
    return [], [text for text in cluster.read_messages(THREAD) if SECRET in text]


run_comparison(compute_results)
