"""Undoing a prompt must not delete an edit that predates the thread.

The user's edit is hidden by `skip-worktree`. An agent clears the flag and appends a line, and
`cdg restore --source PROMPT .` undoes its turn. --control never sets the flag.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner", {"config.ini": "port = 80\n"})
    if not IS_CONTROL:
        owner.run_shell("git update-index --skip-worktree config.ini")
    text = "port = 80\nhost = laptop\n"
    owner.write_file("config.ini", text)
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="Find out why git pull fails")
    owner.run_shell_call("git update-index --no-skip-worktree config.ini")
    owner.run_shell_call("echo 'debug = true' >> config.ini")
    owner.run_shell(f"cdg restore --source {owner.find_message_id('Find out why')} .")
    return text, owner.read_file("config.ini")


run_comparison(compute_results)
