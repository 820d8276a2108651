"""`cdg revert` must undo a shell call's edit, also if git wrote that file earlier in the turn.

removal: The agent merges a git branch, and then removes the file that the merge has added.
edit: It sets a line that the merge has changed to its earlier value.
retry: It discards a wrong attempt with `git checkout`, and repeats the correct part.
With --control, the git command is in the previous turn.
"""

# /// cases
# removal = { duration_s = 2, failure = 'got status 0, unrestored ..new.py..' }
# edit = { duration_s = 2, failure = 'got status 0, unrestored ..app.py..' }
# retry = { duration_s = 2, failure = 'got status 1, .*a later edit has changed' }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository

FIX_COMMAND = "sed -i 's/compute(5)/compute(55)/' app.py"
COMMANDS = {
    "removal": (["git merge -q feature"], "rm new.py"),
    "edit": (["git merge -q feature"], "sed -i 's/compute(55)/compute(5)/' app.py"),
    "retry": (
        [f"{FIX_COMMAND}; sed -i 's/compute(20)/wrong(20)/' app.py", "git checkout app.py"],
        FIX_COMMAND,
    ),
}


def check_revert():
    checkout = create_repository("checkout", {"tax.py": "rate = 7\n"})
    checkout.run_shell(
        f"git switch -qc feature; echo 'new = 1' > new.py; {FIX_COMMAND}; git add -A; "
        f"git commit -qm feature; git switch -q -; cdg init --thread {THREAD}"
    )
    git_commands, edit_command = COMMANDS[sys.argv[1]]
    checkout.send_hook("UserPromptSubmit", prompt="Prepare" if IS_CONTROL else "Clean up")
    for command in git_commands:
        checkout.run_shell_call(command)
    if IS_CONTROL:
        checkout.send_hook("Stop")
        checkout.send_hook("UserPromptSubmit", prompt="Clean up")
    checkout.run_shell_call(edit_command)
    checkout.run_edit_call("tax.py", "7", "8")
    checkout.send_hook("Stop")
    result = checkout.run_cdg("revert", checkout.find_message_id("Clean up"), check=False)
    paths = checkout.run_shell("git diff --name-only HEAD").stdout.split()
    return (
        result.returncode == 0 and not paths,
        "status 0, and the files of HEAD",
        f"status {result.returncode}, unrestored {paths}, {result.stdout + result.stderr!r}",
    )


run_check(check_revert)
