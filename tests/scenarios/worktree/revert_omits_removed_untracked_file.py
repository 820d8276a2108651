"""`cdg revert` must warn if its prompt removed or moved a file that it cannot restore.

The file is untracked and predates the thread. The argument selects the command. --control commits
the file first.
"""

# /// cases
# rm = { duration_s = 3 }
# mv = { duration_s = 3 }
# glob = { duration_s = 3 }
# directory = { duration_s = 3 }
# clean = { duration_s = 3 }
# script = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.directories import create_old_repository

PATH, NOTES = "drafts/notes.md", "Ask the tax office about the reduced rate.\n"
COMMANDS = {
    "rm": f"rm {PATH}",
    "mv": f"mv {PATH} archived.md",
    "glob": "rm drafts/*.md",
    "directory": "rm -r drafts",
    "clean": "git clean -fdq",
    "script": "sh clean.sh",
}


def check_behavior():
    checkout = create_old_repository("shop", {"clean.sh": "rm -r drafts\n"})
    checkout.write_file(PATH, NOTES)
    if IS_CONTROL:
        checkout.run_shell("git add drafts; git commit -qm notes")
    checkout.run_shell("sleep 1; cdg init --thread shop/task")

    def run_calls():
        checkout.run_edit_call("app.py", "compute(3)", "compute(30)")
        checkout.run_shell_call(COMMANDS[sys.argv[1]])

    prompt = checkout.run_prompt("Raise the rate", run_calls)
    result = checkout.run_cdg("revert", prompt, check=False)
    output, text = result.stdout + result.stderr, checkout.read_file(PATH)
    return (
        text == NOTES or "earlier content is not recorded" in output,
        f"the earlier text of {PATH}, or a warning",
        f"text {text!r}, status {result.returncode}, output {output!r}",
    )


run_check(check_behavior)
