"""Committed text keeps its prompt, however many later threads have edited its file.

Each of 135 threads adds one line to one file and commits it. The repository still holds all of
them. With --control, all threads but the first edit another file.
"""

# /// cases
# default = { duration_s = 110 }
# ///

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame

THREAD_COUNT = 135


def check_behavior():
    checkout = Checkout("shop", {"CHANGELOG.md": "# Changes\n", "NOTES.md": "# Changes\n"})
    for index in range(THREAD_COUNT):
        checkout.run_json("init", "--thread", f"shop/task-{index}")
        session, path = Session(checkout), "NOTES.md" if IS_CONTROL and index else "CHANGELOG.md"
        session.submit_prompt(f"Describe feature {index}")
        session.run_edit(path, "# Changes\n", f"# Changes\n- Feature {index} has been added.\n")
        session.end_session()
        checkout.run_shell(f"git commit -qam 'Feature {index}'")
    blame = checkout.blame_text("CHANGELOG.md", "Feature 0 ")
    return has_prompt(blame, "Describe feature 0"), "the first prompt", summarize_blame(blame)


run_check(check_behavior)
