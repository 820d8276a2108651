"""A call that Escape has ended is only the candidate of a change, with its prompt.

The twins leave the same hooks, transcript and files: the command wrote the file before it was
interrupted, or a person saved it during the permission dialog of a command that never ran.
--control scans the file before Escape.
"""

# /// cases
# default = { duration_s = 3 }
# ///

import time

from support.case import IS_CONTROL, run_comparison
from support.transcripts import TranscriptSession, start_session


def run_twin(checkout, path, write_file):
    session = TranscriptSession(checkout)
    session.submit_prompt("Generate and test")
    call = {"tool_name": "Bash", "tool_input": {"command": "make"}, "tool_use_id": "t1"}
    session.send_hook("PreToolUse", **call)
    write_file(path)
    time.sleep(0.1)
    if IS_CONTROL:
        checkout.run_json("status")
    result = {"type": "tool_result", "tool_use_id": "t1", "is_error": True}
    session.append_record("user", message={"content": [result]})
    blame = checkout.run_json("blame", f"{path}:1:1")
    session.end_session()
    candidates = [(item["text"][:4], item["prompt"]["text"]) for item in blame["candidates"]]
    return blame["certainty"], blame["author"], candidates


def compute_results():
    checkout, _ = start_session("Earlier work")
    twins = {
        "interrupted.py": lambda path: checkout.run_shell(f"echo 'rates = []' > {path}"),
        "denied.py": lambda path: checkout.write_file(path, "fees = []\n"),
    }
    expected = ("unknown", "unknown", [("Bash", "Generate and test")])
    return [expected] * 2, [run_twin(checkout, *twin) for twin in twins.items()]


run_comparison(compute_results)
