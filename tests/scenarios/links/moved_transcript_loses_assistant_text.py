"""The text before a call is recorded although its transcript has moved. --control leaves it."""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.transcripts import start_session


def compute_results():
    checkout, session = start_session("Add the rates")
    session.path = ROOT / "projects/shop/session.jsonl"
    session.path.parent.mkdir(parents=True)
    old_path = session.path if IS_CONTROL else ROOT / "projects/worktree/session.jsonl"
    session.fields["transcript_path"] = str(old_path)
    session.append_record("assistant", message={"content": "Writing the module."})
    session.run_write("rates.py", "rates = []\n")
    messages = checkout.blame_text("rates.py", "rates")["messages"]
    return ["tool", "assistant", "user"], [message["role"] for message in messages]


run_comparison(compute_results)
