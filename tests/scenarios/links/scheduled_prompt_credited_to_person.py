"""The turn of a prompt that the model has scheduled continues the prompt that led to it.

A person's equal prompt is recorded before it is due, and after it has run. --control omits the
scheduled turn.
"""

# /// cases
# default = { duration_s = 2 }
# ///

import time

from support.case import IS_CONTROL, run_comparison
from support.transcripts import read_root_text, start_session


def compute_results():
    checkout, session = start_session("first prompt")
    session.start_task("CronCreate", {"prompt": "Continue"}, {})
    turns = [("early.py", [3600]), ("due.py", [0]), ("late.py", [])]
    expected, roots = [], []
    for path, delays_s in turns[:: 1 + IS_CONTROL]:
        times_ms = [int(time.time() + delay_s) * 1000 for delay_s in delays_s]
        crons = [{"prompt": "Continue", "next_fire_at": time_ms} for time_ms in times_ms]
        session.send_hook("Stop", session_crons=crons)
        session.submit_prompt("Continue")
        session.run_write(path, f"# {path}\n")
        expected.append("first prompt" if path == "due.py" else "Continue")
        roots.append(read_root_text(checkout, path))
    return expected, roots


run_comparison(compute_results)
