"""`cdg revert` must warn if its prompt overwrote a file whose earlier text it cannot restore.

The file is untracked and predates the thread. --control commits it first.
"""

# /// cases
# default = { duration_s = 5 }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import create_old_repository

NOTES = "Ask the tax office about the reduced rate.\n"


def check_behavior():
    checkout = create_old_repository("shop")
    checkout.write_file("notes.md", NOTES)
    if IS_CONTROL:
        checkout.run_shell("git add notes.md; git commit -qm notes")
    checkout.run_shell("sleep 1; cdg init --thread shop/task")

    def run_calls():
        checkout.run_edit_call("app.py", "compute(3)", "compute(30)")
        checkout.run_write_call("notes.md", "The rate is now 30.\n")

    prompt = checkout.run_prompt("Raise the rate", run_calls)
    result = checkout.run_cdg("revert", prompt, check=False)
    output, text = result.stdout + result.stderr, checkout.read_file("notes.md")
    return (
        text == NOTES or "notes.md" in output or "warning" in output,
        "the earlier text of notes.md, or a warning",
        f"text {text!r}, status {result.returncode}, output {output!r}",
    )


run_check(check_behavior)
