"""A teammate resumes a thread that started with the uncommitted edits of an earlier conversation.

`cdg blame` and `cdg log -L` must give the earlier prompt, which the project index has.
The directory is empty, so it gets no git repository. --control resumes into a git clone.
"""

# /// cases
# default = { duration_s = 10, failure = 'got ..blame_has_prompt.: False' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.conversations import Checkout, Session, has_prompt
from support.local_cluster import Cluster

PROMPT = "Use the regional rate"


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    checkout = Checkout("shop", {"app.py": "LIMIT = 3\n", "tax.py": "RATE = 7\n"}, cluster=cluster)
    checkout.enable_recording()
    first = Session(checkout)
    first.submit_prompt(PROMPT)
    first.run_edit("tax.py", "7", "load_regional_rate(customer)")
    first.end_session()
    second = Session(checkout)
    second.submit_prompt("Raise the limit")
    second.run_edit("app.py", "3", "5")
    second.end_session()
    checkout.run_json("sync")
    checkout.wait_for_index()
    assert has_prompt(checkout.blame_text("tax.py", "load_regional_rate"), PROMPT)

    resumed = Checkout("resumed", user="teammate", cluster=cluster)
    if IS_CONTROL:
        checkout.run_shell(f"git clone -q . {resumed.root}")
    else:
        resumed.root.mkdir()
    resumed.run_json("resume", checkout.run_json("status")["thread"], ".")
    prompts = resumed.run_json("log", "-L", "1,1:tax.py")["prompts"]
    actual = {
        "blame_has_prompt": has_prompt(resumed.blame_text("tax.py", "load_regional_rate"), PROMPT),
        "log_has_prompt": PROMPT in [prompt["text"] for prompt in prompts],
    }
    return dict.fromkeys(actual, True), actual


run_comparison(compute_results)
