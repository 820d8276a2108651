"""After a user replaces a token or an authority file, the hooks' watcher must upload again.

`token`: CDG_TOKEN expires, and the user exports a new one and runs `cdg login`.
`authority`: the cluster gets a new authority, and the user runs `cdg login` with a new CDG_CA_FILE.
--control starts the first conversation, and so the watcher, after that replacement.
"""

# /// cases
# authority = { duration_s = 25 }
# token = { duration_s = 20 }
# ///

import json
import shutil
import sys
import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.certificates import (
    SuppliedCluster,
    create_authority,
    issue_certificate,
    restart_in_turn,
)
from support.local_cluster import Cluster
from support.user_checkouts import UserCheckout


def run_conversation(checkout, prompt):
    checkout.session = prompt
    checkout.send_hook("UserPromptSubmit", prompt=prompt)
    checkout.run_shell_call(f"echo {prompt} >> a.txt")
    checkout.send_hook("Stop")
    checkout.send_hook("SessionEnd")


def compute_results():
    is_token_case = sys.argv[1] == "token"
    old_authority, new_authority = create_authority("old"), create_authority("new")
    cluster = Cluster() if is_token_case else SuppliedCluster(old_authority)
    variables = cluster.variables | cluster.create_token("alice", "web=write")
    checkout = UserCheckout("alice", variables, {"a.txt": "a\n"})
    checkout.run_cdg("enable", "--project", "web", "--idle-timeout", 3)
    if is_token_case:
        arguments = ("--user", "alice", "--role", "web=write", "--expires-in", "1s")
        token = cluster.run_command("token", "create", *arguments).stdout.strip()
        checkout.variables["CDG_TOKEN"] = token
        time.sleep(2)
    else:
        checkout.run_cdg("login")
        checkout.variables = {}
        for node_id in cluster.nodes:
            bundle = old_authority.read_text() + new_authority.read_text()
            (cluster.directory / f"node-{node_id}/ca.pem").write_text(bundle)
        for node_id in cluster.nodes:
            issue_certificate(new_authority, cluster.directory / f"node-{node_id}")
        time.sleep(2)
        shutil.copy(new_authority, cluster.directory / "ca.pem")
        restart_in_turn(cluster)
        # This is the file of the first login.
        shutil.copy(old_authority, cluster.directory / "ca.pem")
        variables["CDG_CA_FILE"] = cluster.variables["CDG_CA_FILE"] = str(new_authority)
    if not IS_CONTROL:
        run_conversation(checkout, "first")
        time.sleep(2)
    checkout.variables = variables
    checkout.run_cdg("login")
    if not is_token_case:
        checkout.variables = {}
    if IS_CONTROL:
        run_conversation(checkout, "first")
    checkout.run_cdg("sync")
    time.sleep(10)
    run_conversation(checkout, "second")

    def count_threads():
        return len(json.loads(cluster.run_command("threads", "--json").stdout)["threads"])

    wait_until(lambda: count_threads() == 2, 40, 1)
    print(checkout.run_cdg("status").stdout)
    return {"uploaded_thread_count": 2}, {"uploaded_thread_count": count_threads()}


run_comparison(compute_results)
