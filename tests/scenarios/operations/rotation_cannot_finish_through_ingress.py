"""`rotate-secret --finish` must succeed through an ingress once every member has the new secret.

--control connects to the nodes directly.
"""

# /// cases
# default = { duration_s = 1, needs = ["openssl", "nginx"] }
# ///

from support.case import IS_CONTROL, run_comparison
from support.certificates import create_authority, restart_in_turn, start_ingress
from support.local_cluster import Cluster


def measure():
    cluster, authority = Cluster(), create_authority("company")
    variables = (
        {}
        if IS_CONTROL
        else {
            "CDG_SERVER": start_ingress(list(cluster.addresses.values()), authority),
            "CDG_CA_FILE": str(authority),
        }
    )
    command = ["cluster", "rotate-secret", "--cluster-dir", cluster.directory]
    cluster.run_command(*command, variables=variables)
    restart_in_turn(cluster)
    result = cluster.run_command(*command, "--finish", variables=variables, check=False)
    print(result.stderr.strip())
    return "exit 0", f"exit {result.returncode}"


run_comparison(measure)
