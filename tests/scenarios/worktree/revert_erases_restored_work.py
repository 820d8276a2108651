"""Reverting a prompt that only committed a file must keep the uncommitted work in another file.

A `pre-commit` hook sets unstaged changes aside while it runs, beside a watcher.
stash: the work came from `git stash pop`. reset: it came from `git reset` of its commit.
--control installs no hook.
"""

# /// cases
# stash = { duration_s = 6 }
# reset = { duration_s = 6 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, start_cluster

SAVE_COMMAND, APPLY_COMMAND = "git diff > .git/work.patch", "git apply .git/work.patch"
HOOK_TEXT = f"#!/bin/sh\n{SAVE_COMMAND}\ngit checkout -q -- .\nsleep 2\n{APPLY_COMMAND}\n"
EDIT_COMMAND = "sed -i 's/compute(5)/unfinished_work(5)/' app.py"
INIT_COMMAND = f"cdg init --thread {THREAD}"
SETUP_COMMANDS = {
    "stash": f"{EDIT_COMMAND}; git stash -q; {INIT_COMMAND}; git stash pop -q",
    "reset": f"{EDIT_COMMAND}; git commit -qam draft; {INIT_COMMAND}; git reset -q HEAD~",
}


def compute_results():
    start_cluster()
    checkout = create_repository("checkout")
    checkout.run_shell(SETUP_COMMANDS[sys.argv[1]])
    checkout.start_watcher()
    if not IS_CONTROL:
        checkout.write_file(".git/hooks/pre-commit", HOOK_TEXT)
        checkout.run_shell("chmod +x .git/hooks/pre-commit")

    def run_calls():
        checkout.run_write_call("NOTES.md", "Run the tests with make.\n")
        checkout.run_shell_call("git add NOTES.md; git commit -qm notes")

    prompt = checkout.run_prompt("Write and commit the notes", run_calls)
    assert "unfinished_work" in checkout.read_file("app.py"), "the work is missing"
    result = checkout.run_cdg("revert", prompt, check=False)
    print(result.stdout, result.stderr)
    return (0, True), (result.returncode, "unfinished_work" in checkout.read_file("app.py"))


run_comparison(compute_results)
