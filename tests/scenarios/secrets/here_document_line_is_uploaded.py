"""A here-document that a script copies to a temporary ignored file is not recorded.

One of its lines is the indented delimiter, which does not end it. --control omits that line.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, create_repository

FILES = {".gitignore": "*.local\n", "sign.sh": "cat > key.local; rm key.local\n"}


def compute_results():
    checkout = create_repository("shop", FILES)
    checkout.run_shell("cdg init --thread shop/task")
    checkout.send_hook("UserPromptSubmit", prompt="Sign the release")
    line = "" if IS_CONTROL else "  EOF\n"
    checkout.run_shell_call(f"sh sign.sh <<'EOF'\n{line}{SECRET}\nEOF")
    log = checkout.run_shell("cdg log --json").stdout
    return [False, True], [text in log for text in (SECRET, "sh sign.sh")]


run_comparison(compute_results)
