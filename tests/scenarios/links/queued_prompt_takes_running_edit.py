"""A prompt that is submitted during a turn causes only the calls after the model receives it.

With `dequeued`, it starts the next turn. --control omits that prompt's hook.
"""

# /// cases
# default = { duration_s = 2 }
# dequeued = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.transcripts import read_root_text, start_session


def compute_results():
    checkout, session = start_session("first prompt")
    if not IS_CONTROL:
        session.send_hook("UserPromptSubmit", prompt="second prompt")
    session.run_write("before.py", "before = 1\n")
    if IS_CONTROL or "dequeued" in sys.argv:
        session.end_turn()
        session.fields["prompt_id"] = "next"
        session.append_record("user", message={"content": "second prompt"})
    else:
        attachment = {"type": "queued_command", "prompt": "second prompt"}
        session.append_record("attachment", attachment=attachment)
    session.run_write("after.py", "after = 2\n")
    roots = [read_root_text(checkout, path) for path in ("before.py", "after.py")]
    prompt_count = checkout.run_shell("cdg log --oneline").stdout.count("second prompt")
    return (["first prompt", "second prompt"], 1), (roots, prompt_count)


run_comparison(compute_results)
