"""A person's edit is not linked to a shell call that writes no file.

The person saves a file while the agent runs the arguments. --control saves it after the call.
"""

# /// cases
# "python3 --version" = { duration_s = 1, failure = 'author claude, certainty inferred' }
# "sleep 1" = { duration_s = 1 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, THREAD, create_repository

COMMAND = " ".join(sys.argv[1:3])


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")

    def save_file():
        return checkout.write_file("app.py", "typed_by_hand = True\n" + SOURCE_TEXT)

    checkout.send_hook("UserPromptSubmit", prompt="Wait for the build")
    checkout.run_shell_call(COMMAND, (lambda: None) if IS_CONTROL else save_file)
    checkout.send_hook("Stop")
    if IS_CONTROL:
        save_file()
    blame = checkout.read_json("cdg blame app.py:1:1")
    is_linked = (
        any(COMMAND in message["text"] for message in blame["messages"])
        and blame["certainty"] != "unknown"
    )
    return (
        "no link",
        f"a link to `{COMMAND}`, author {blame['author']}, certainty {blame['certainty']}"
        if is_linked
        else "no link",
    )


run_comparison(compute_results)
