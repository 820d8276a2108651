"""capture.sqlite is deleted while the watcher of `cdg enable` runs. Later shell calls must be
recorded with their commands.

--control keeps the file.
"""

import time

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session

CALL_COUNT = 12


def check_case():
    checkout = Checkout("shop", {"notes.txt": "notes\n"})
    checkout.enable_recording()
    session = Session(checkout)
    session.submit_prompt("Read the notes")
    time.sleep(1.5)  # The watcher has started.
    session.end_turn()
    time.sleep(0.5)
    (database,) = checkout.root.glob(".git/cdg/**/capture.sqlite")
    if not IS_CONTROL:
        database.unlink()
    for index in range(CALL_COUNT):
        session.submit_prompt(f"Add line {index}")
        time.sleep(0.3)
        session.run_bash(f"echo line_{index}_text >> notes.txt; sleep 0.3")
        session.end_turn()
        time.sleep(0.3)
    session.send_hook("SessionEnd")
    time.sleep(1)
    texts = [
        message["text"]
        for message in checkout.run_cdg("log", "--all")["messages"]
        if message["role"] == "tool"
    ]
    recorded_count = sum(
        any(f"echo line_{index}_text" in text for text in texts) for index in range(CALL_COUNT)
    )
    return (
        recorded_count == CALL_COUNT,
        f"{CALL_COUNT} recorded commands",
        f"{recorded_count}, and {texts.count('Bash')} messages with only 'Bash'; "
        f"warnings={checkout.run_cdg('status')['warnings']}",
    )


run_check(check_case)
