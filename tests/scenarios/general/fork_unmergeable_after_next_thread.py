"""`cdg merge NAME` brings the edits of a fork, or its error names the thread that has them.

In an enabled repository, a new conversation starts the next thread before the merge. --control
starts no second conversation.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import Directory, create_repository, start_cluster


def run_conversation(directory, session_id):
    directory.send_hook("SessionStart", session_id=session_id, source="startup")
    directory.send_hook(
        "UserPromptSubmit", session_id=session_id, prompt=f"Question of {session_id}"
    )
    directory.send_hook("Stop", session_id=session_id)
    directory.send_hook("SessionEnd", session_id=session_id)


def compute_results():
    start_cluster()
    checkout, fork = create_repository("checkout"), Directory("refactor")
    checkout.run_shell("cdg enable --project shop --idle-timeout 5")
    try:
        run_conversation(checkout, "first")
        checkout.run_shell("cdg fork ../refactor")
        fork.write_file("discount.py", "RATE = 5\n")
        fork.run_shell("cdg sync")
        thread = fork.read_json("cdg status")["thread"]
        if not IS_CONTROL:
            run_conversation(checkout, "second")
        checkout.run_shell("cdg status")
        errors = [
            checkout.run_shell(f"cdg merge {source}", check=False).stderr.strip()
            for source in ("refactor", "../refactor")
        ]
    finally:
        checkout.run_shell("cdg disable")
    expected = "a merge, or an error that names the thread"
    return expected, expected if checkout.read_file("discount.py") or thread in errors[
        0
    ] else errors


run_comparison(compute_results)
