"""After `cdg restore` undoes a prompt, the next attempt's lines must stay on disk."""

import sys

from support.case import IS_CONTROL, run_check
from support.directories import SOURCE_TEXT, THREAD, create_repository, start_cluster

VARIANT = sys.argv[1]
GENERATOR = "seq -f 'def generated_%g(): pass'"


def check_second_attempt():
    start_cluster()
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="First attempt")
    checkout.run_shell_call(f"{GENERATOR} 8 >> app.py")
    checkout.send_hook("Stop")
    checkout.run_shell(
        "git restore ."
        if IS_CONTROL
        else f"cdg restore --source {checkout.find_message_id('First attempt')} ."
    )
    assert checkout.read_file("app.py") == SOURCE_TEXT
    command = f"{GENERATOR} 8 >> app.py; sed -i '1i import os' app.py"
    checkout.run_shell("cdg sync")
    if VARIANT == "agent":
        checkout.send_hook("UserPromptSubmit", prompt="Second attempt, with the missing import")
        checkout.run_shell_call(command)
    else:
        checkout.run_shell(command)
    saved_text = checkout.read_file("app.py")
    output = checkout.run_shell("cdg sync").stdout
    text = checkout.read_file("app.py")
    return (
        text == saved_text,
        "8 generated functions",
        f"{text.count('def generated')}, after the output {output!r}",
    )


run_check(check_second_attempt)
