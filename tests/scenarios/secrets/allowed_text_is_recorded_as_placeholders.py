"""After `cdg redact --text TEXT --allow`, new code and prompts with TEXT are recorded as written.

A committed function name is redacted by mistake, and allowed again. The user restores the file
from git, and writes a call of that function in it and in a new file. The control redacts another
text.

teammate: another repository, in another thread, has run both commands.
redacted_again: it then repeats the redaction, so the name must not be recorded.
"""

# /// cases
# default = { duration_s = 3 }
# teammate = { duration_s = 3 }
# redacted_again = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    clone_repository,
    create_repository,
    read_cluster_files,
    start_cluster,
)

NAME, OTHER_TEXT = "compute_total", "unrelated_text"
PROMPT, CALL = f"Call {NAME} in the report", f"print({NAME}(cart))\n"


def compute_results():
    cluster = start_cluster()
    files = {"cart.py": f"def {NAME}(cart):\n    return sum(cart)\n", "notes": f"{OTHER_TEXT}\n"}
    checkout = create_repository("checkout", files)
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    text = OTHER_TEXT if IS_CONTROL else NAME
    redactor = checkout
    if {"teammate", "redacted_again"} & set(sys.argv):
        redactor = clone_repository(checkout, "teammate")
        redactor.run_shell("cdg init --thread shop/other; cdg sync")
    redactor.run_shell(f"cdg redact --text {text}")
    checkout.run_shell("cdg sync")
    redactor.run_shell(f"cdg redact --text {text} --allow")
    if "redacted_again" in sys.argv:
        checkout.run_shell("cdg sync")
        redactor.run_shell(f"cdg redact --text {text}", check=False)
        checkout.run_shell("cdg sync; git restore cart.py; cdg status")
        return IS_CONTROL, NAME in checkout.run_shell("cdg diff; cdg show main:cart.py").stdout
    checkout.run_shell("git restore cart.py; cdg sync")

    checkout.send_hook("UserPromptSubmit", prompt=PROMPT)
    checkout.send_hook("Stop")
    checkout.write_file("cart.py", checkout.read_file("cart.py") + CALL)
    checkout.write_file("report.py", CALL)
    checkout.run_shell("cdg sync; cdg add cart.py report.py; cdg sync")
    assert checkout.read_file("report.py") == CALL
    files = read_cluster_files(cluster)
    return {"prompt": [PROMPT], "new_file": CALL, "new_line": CALL}, {
        "prompt": [text for text in cluster.read_messages(THREAD) if text.startswith("Call")],
        "new_file": files["report.py"],
        "new_line": files["cart.py"].splitlines(keepends=True)[-1],
    }


run_comparison(compute_results)
