"""A conversation that starts after its directory's thread was deleted must be uploaded.

`cdg sync` has already told the repository of the deletion. The thread comes from `cdg init`.
resumed: the thread is that of an ended conversation, which is now resumed.

The control deletes nothing.
"""

# /// cases
# default = { duration_s = 25, failure = 'got .not uploaded' }
# resumed = { duration_s = 25, failure = 'got .not uploaded' }
# ///

import json
import sys

from support.case import IS_CONTROL, run_comparison, wait_until
from support.conversations import Checkout, Session
from support.local_cluster import Cluster


def run_turn(session, prompt, old_text, new_text):
    session.submit_prompt(prompt)
    session.run_edit("rates.txt", old_text, new_text)
    session.end_session()


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    checkout = Checkout("laptop", {"rates.txt": "low = 1\nhigh = 3\n"}, cluster=cluster)
    checkout.enable_recording()
    session = Session(checkout)
    if "resumed" in sys.argv:
        run_turn(session, "Lower it", "= 1", "= 0")
    else:
        checkout.run_shell("cdg init --thread shop/task")
    checkout.run_shell("cdg sync")
    if not IS_CONTROL:
        cluster.run_command("threads", "delete", checkout.run_json("status")["thread"], "--yes")
    checkout.run_shell("cdg sync", check=False)

    run_turn(session, "Raise the zeppelin rate", "= 3", "= 9")
    print(checkout.run_shell("cdg status; cdg sync 2>&1", check=False).stdout)

    def is_uploaded():
        return json.loads(cluster.run_command("search", "zeppelin", "--json").stdout)["prompts"]

    return "uploaded", "uploaded" if wait_until(is_uploaded, 15, 0.5) else "not uploaded"


run_comparison(compute_results)
