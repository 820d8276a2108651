"""`cdg revert` must restore a file whose uncommitted removal is from the previous thread.

A prompt removes old.py. A new conversation starts a thread, and changes nothing.
With --control, the removal is committed before that conversation.
"""

# /// cases
# default = { duration_s = 2, failure = 'got .1, None, .*a later edit has removed another file' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.conversations import Checkout, Session
from support.directories import start_cluster

OLD_TEXT = "old = 1\n"


def compute_results():
    checkout = Checkout("checkout", {"old.py": OLD_TEXT, "app.py": "1\n"}, cluster=start_cluster())
    checkout.enable_recording()
    session = Session(checkout)
    session.submit_prompt("Tidy up")
    session.run_bash("rm old.py")
    session.end_session()
    prompt, thread = checkout.find_message_id("Tidy up"), checkout.run_json("status")["thread"]
    if IS_CONTROL:
        checkout.run_shell("git commit -qam tidy")
    session = Session(checkout)
    session.submit_prompt("Describe the project")
    session.end_turn()
    assert checkout.run_json("status")["thread"] != thread, "no thread has started"
    result = checkout.run_cdg("revert", prompt, check=False)
    lines = (result.stdout + result.stderr).splitlines()
    conflicts = [line for line in lines if line.startswith("conflict")]
    return (0, OLD_TEXT, []), (result.returncode, checkout.read_file("old.py"), conflicts)


run_comparison(compute_results)
