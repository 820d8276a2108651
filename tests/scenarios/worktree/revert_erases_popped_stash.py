"""`cdg revert` must keep a person's stashed work that its prompt has only popped and set aside.

The agent pops the stash, and a `pre-commit` hook sets that aside. With --control, there is no hook.
"""

# /// cases
# default = { duration_s = 6, failure = 'got .0, False.' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, start_cluster

SAVE_COMMAND, APPLY_COMMAND = "git diff > .git/work.patch", "git apply .git/work.patch"
HOOK_TEXT = f"#!/bin/sh\n{SAVE_COMMAND}\ngit checkout -q -- .\nsleep 2\n{APPLY_COMMAND}\n"
EDIT_COMMAND = "sed -i 's/compute(5)/changed(5)/' app.py"


def compute_results():
    start_cluster()
    checkout = create_repository("checkout")
    checkout.run_shell(f"{EDIT_COMMAND}; git stash -q; cdg init --thread {THREAD}")
    checkout.start_watcher()
    if not IS_CONTROL:
        checkout.write_file(".git/hooks/pre-commit", HOOK_TEXT)
        checkout.run_shell("chmod +x .git/hooks/pre-commit")

    def run_calls():
        checkout.run_write_call("NOTES.md", "Run the tests with make.\n")
        checkout.run_shell_call("git stash pop -q")
        checkout.run_shell_call("git add NOTES.md; git commit -qm notes")

    prompt = checkout.run_prompt("Write the notes", run_calls)
    expected_text = checkout.read_file("app.py")
    result = checkout.run_cdg("revert", prompt, check=False)
    print(result.stdout, result.stderr)
    return (0, True), (result.returncode, checkout.read_file("app.py") == expected_text)


run_comparison(compute_results)
