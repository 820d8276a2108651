"""Every token that `cdg token create` issues leaves audit events for its reads.

An administrator creates a token for the user "node", as for a backup job that runs on a node. The
command may refuse that name. The control names the user "operator".
"""

# /// cases
# default = { duration_s = 12 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import start_cluster
from support.operations import list_audit_events, query_viewer

USER = "operator" if IS_CONTROL else "node"
ACTIONS = ["backup", "download", "search", "view"]


def compute_results():
    cluster = start_cluster()
    cluster.write_messages("shop/task", ["Raise the rate"])
    assert wait_until(lambda: "Raise" in cluster.run_command("search").stdout, 60)
    result = cluster.run_command(
        "token", "create", "--user", USER, "--role", "*=admin", check=False
    )
    if result.returncode != 0 and not IS_CONTROL:
        return "refused", "refused"
    token = result.stdout.strip()
    variables = {"CDG_TOKEN": token}
    assert cluster.read_messages("shop/task", variables=variables) == ["Raise the rate"]
    assert "Raise" in cluster.run_command("search", "rate", variables=variables).stdout
    cluster.run_command("backup", ROOT / "backup", variables=variables)
    status, body = query_viewer(
        cluster, cluster.addresses[1], "shop/task", "get_status", token, branch="main"
    )
    assert status == 200, body

    def list_actions():
        return sorted({action for _, action, _ in list_audit_events(cluster, "--user", USER)})

    wait_until(lambda: list_actions() == ACTIONS, 5, 0.5)
    return ACTIONS, list_actions()


run_comparison(compute_results)
