"""The deletion of one thread must not keep `cdg review` from showing the prompts of the others.

Two conversations, and so two threads, each edit one line before a commit. The first thread is then
deleted, as retention does first. The control deletes nothing.
"""

# /// cases
# default = { duration_s = 6, failure = 'got .*the project index has no message' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.conversations import Checkout, Session
from support.local_cluster import Cluster


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    checkout = Checkout("laptop", {"rates.txt": "low = 1\nmiddle = 2\nhigh = 3\n"}, cluster=cluster)
    checkout.enable_recording()
    threads = []
    for prompt, old, new in (("Lower it", "low = 1", "low = 0"), ("Raise it", "= 3", "= 9")):
        session = Session(checkout)
        session.submit_prompt(prompt)
        session.run_edit("rates.txt", old, new)
        session.end_session()
        threads.append(checkout.run_json("status")["thread"])
    checkout.run_shell("git commit -qam rates; cdg sync")
    if not IS_CONTROL:
        cluster.run_command("threads", "delete", threads[0], "--yes")

    clone = checkout.clone_repository("clone", cluster)
    clone.variables["CDG_PROJECT"] = "shop"
    clone.wait_for_index()
    result = clone.run_shell("cdg review HEAD~1..HEAD", check=False)
    actual = "the second prompt" if "Raise it" in result.stdout else result.stderr
    return (0, "the second prompt"), (result.returncode, actual)


run_comparison(compute_results)
