"""A replaced administrator token must stay refused if a pod restarts with the previous secret.

The case follows both steps of "Replacing the administrator token". The bug shows if the hash of the
first token is greater than that of the second. --control replaces the secret before the restart.
"""

# /// cases
# default.duration_s = 15
# default.needs = ["setpriv"]
# ///

import re
import time
import tomllib

from support.case import IS_CONTROL, require_trigger, run_comparison
from support.stateful_set import StatefulSet


def list_accepting_pods(cluster, token):
    arguments = ("token", "list", "--timeout", "5s", "--server")
    return [
        pod.name.split(".")[0]
        for pod in cluster.pods
        if cluster.run_command(
            *arguments, pod.address, check=False, variables={"CDG_TOKEN": token}
        ).returncode
        == 0
    ]


def compare_accepted_tokens():
    cluster = StatefulSet()
    old_token, config_path = cluster.read_admin_token(), cluster.pods[0].node_directory / "cdg.toml"
    old_hash = tomllib.loads(config_path.read_text())["admin_token_hash"]
    output = cluster.run_command(
        "cluster", "rotate-admin-token", "--cluster-dir", cluster.directory
    ).stdout
    settings = "".join(re.findall(r"^admin_token_.*\n", output, re.MULTILINE))
    new_hash = tomllib.loads(settings)["admin_token_hash"]
    require_trigger(old_hash > new_hash, "new_hash is greater than old_hash")
    cluster.variables["CDG_TOKEN"] = new_token = cluster.read_admin_token()
    for pod in cluster.pods:
        path = pod.node_directory / "cdg.toml"
        path.write_text(settings + re.sub(r"(?m)^admin_token_.*\n", "", path.read_text()))
    assert list_accepting_pods(cluster, old_token) == [], "the rotation has no effect"
    if IS_CONTROL:
        cluster.replace_secret()
    cluster.pods[2].stop_process()
    cluster.pods[2].start_process()
    time.sleep(10)
    return (
        {"pods that accept the old token": [], "the new token works": True},
        {
            "pods that accept the old token": list_accepting_pods(cluster, old_token),
            "the new token works": bool(list_accepting_pods(cluster, new_token)),
        },
    )


run_comparison(compare_accepted_tokens)
