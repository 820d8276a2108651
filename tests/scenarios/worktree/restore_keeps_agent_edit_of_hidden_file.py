"""Undoing a prompt must undo the edit of a call that also cleared `skip-worktree`.

--control uses two calls.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner", {"config.ini": "port = 80\n"})
    owner.run_shell("git update-index --skip-worktree config.ini; echo 'host = a' >> config.ini")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="Enable debugging")
    commands = [
        "git update-index --no-skip-worktree config.ini",
        "echo 'debug = true' >> config.ini",
    ]
    for command in commands if IS_CONTROL else [" && ".join(commands)]:
        owner.run_shell_call(command)
    has_prompt = "Enable debugging" in owner.run_shell("cdg blame config.ini:3:1").stdout
    owner.run_shell(f"cdg restore --source {owner.find_message_id('Enable debugging')} .")
    return (True, 0), (has_prompt, owner.read_file("config.ini").count("debug"))


run_comparison(compute_results)
