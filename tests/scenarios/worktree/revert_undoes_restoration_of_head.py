"""`cdg revert` must keep a file that its prompt has set aside with git, and restored unchanged.

compare: the agent checks out the previous commit's app.py for a test, and copies its backup back.
staged: a person has staged a line and then removed it, and a `pre-commit` hook sets that aside.
With --control, no git command overwrites the file.
"""

# /// cases
# compare = { duration_s = 2 }
# staged = { duration_s = 6 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, start_cluster

SAVE_COMMAND, APPLY_COMMAND = "git diff > .git/work.patch", "git apply .git/work.patch"
HOOK_TEXT = f"#!/bin/sh\n{SAVE_COMMAND}\ngit checkout -q -- .\nsleep 2\n{APPLY_COMMAND}\n"
EDIT_COMMAND = "sed -i 's/compute(5)/changed(5)/' app.py"
INIT_COMMAND = f"cdg init --thread {THREAD}"
SETUP_COMMANDS = {
    "compare": f"{EDIT_COMMAND}; git commit -qam fix; {INIT_COMMAND}",
    "staged": f"{INIT_COMMAND}; {EDIT_COMMAND}; git add app.py; cdg status; "
    "sed -i 's/changed(5)/compute(5)/' app.py; cdg status",
}


def compute_results():
    case = sys.argv[1]
    start_cluster()
    checkout = create_repository("checkout")
    checkout.run_shell(SETUP_COMMANDS[case])
    if case != "compare":
        checkout.start_watcher()
        if not IS_CONTROL:
            checkout.write_file(".git/hooks/pre-commit", HOOK_TEXT)
            checkout.run_shell("chmod +x .git/hooks/pre-commit")

    def run_calls():
        checkout.run_write_call("NOTES.md", "Run the tests with make.\n")
        if case == "compare":
            checkout.run_shell_call("cp app.py ../backup.py")
            if not IS_CONTROL:
                checkout.run_shell_call("git checkout -q HEAD~ -- app.py")
            checkout.run_shell_call("cp ../backup.py app.py")
            return
        checkout.run_shell_call("git add NOTES.md; git commit -qm notes")

    prompt = checkout.run_prompt("Write the notes", run_calls)
    expected_text = checkout.read_file("app.py")
    result = checkout.run_cdg("revert", prompt, check=False)
    print(result.stdout, result.stderr)
    return (0, True), (result.returncode, checkout.read_file("app.py") == expected_text)


run_comparison(compute_results)
