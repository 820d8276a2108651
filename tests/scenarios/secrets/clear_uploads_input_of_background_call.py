"""`/clear` must not record the input of a background call that later writes an ignored file.

With `unlisted`, the next turn end belongs to another process. With `public`, the call writes no
such file, so its input is recorded. --control omits `/clear`.
"""

# /// cases
# default = { duration_s = 2 }
# public = { duration_s = 2 }
# unlisted = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET
from support.transcripts import TranscriptSession, start_session


def compute_results():
    checkout, session = start_session("Set up the project")
    is_public = "public" in sys.argv
    session.start_task("Bash", {"command": f"sh setup.sh {SECRET}"}, {"backgroundTaskId": "b1"})
    session.send_hook("Stop", background_tasks=[{"id": "b1"}])
    if not IS_CONTROL:
        session.send_hook("SessionEnd", reason="clear")
        session = TranscriptSession(checkout)
    if "unlisted" in sys.argv:
        TranscriptSession(checkout).end_turn()
    checkout.run_json("status")
    checkout.write_file("tax.py" if is_public else "keys.local", f"KEY={SECRET}\n")
    session.submit_prompt("<task-notification>\n<task-id>b1</task-id><status>completed</status>")
    session.end_session()
    return is_public, f"setup.sh {SECRET}" in checkout.run_shell("cdg log --json").stdout


run_comparison(compute_results)
