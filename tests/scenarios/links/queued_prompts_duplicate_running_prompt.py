"""Queued prompts must not separate a running turn from its prompt, however many they are.

The person queues four prompts during a turn of Claude Code. The turn then writes a second file,
before the model has received any of them. With --control, the person queues three.
"""

# /// cases
# default = { duration_s = 2, failure = 'got ..prompt_count.: 2' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.transcripts import start_session

PROMPT = "Add both modules"


def compute_results():
    checkout, session = start_session(PROMPT)
    session.run_write("first.py", "FIRST = 1\n")
    prompt_id = checkout.find_message_id(PROMPT)
    for index in range(3 if IS_CONTROL else 4):
        session.send_hook("UserPromptSubmit", prompt=f"Afterwards, fix issue {index}")
    session.run_write("second.py", "SECOND = 2\n")
    session.end_turn()
    prompt_count = checkout.run_cdg("log", "--oneline").stdout.count(PROMPT)
    checkout.run_cdg("revert", prompt_id)
    remaining_paths = [path for path in ("first.py", "second.py") if checkout.read_file(path)]
    return (
        {"prompt_count": 1, "files_after_revert": []},
        {"prompt_count": prompt_count, "files_after_revert": remaining_paths},
    )


run_comparison(compute_results)
