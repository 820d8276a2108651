"""Undoing a prompt must not delete a file that predates the thread.

An agent renames a file that is ignored by name, and runs `git add -A`. `cdg restore --source
PROMPT .` then removes the user's file from the disk under both names; only the history keeps
it. --control leaves the file untracked but not ignored.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner", {".gitignore": "" if IS_CONTROL else "draft.md\n"})
    owner.write_file("draft.md", "A week of the user's work\n")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="Publish the draft")
    owner.run_shell_call("mv draft.md design.md && git add -A")
    owner.run_shell(f"cdg restore --source {owner.find_message_id('Publish the draft')} .")
    return "A week of the user's work\n", owner.read_file("draft.md") or owner.read_file(
        "design.md"
    )


run_comparison(compute_results)
