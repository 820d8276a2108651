"""`cdg cluster rotate-admin-token` must replace a lost token, with only the cluster directory.

With no_file, admin.token is lost and CDG_TOKEN has a user's token. With no_variable, CDG_TOKEN is
unset. --control keeps both.
"""

# /// cases
# no_file = { duration_s = 5, failure = 'got .*failed to read cluster/admin.token' }
# no_variable = { duration_s = 5, failure = 'got .*no token is configured' }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster


def check_rotation():
    cluster = Cluster()
    token_path = cluster.directory / "admin.token"
    variables = cluster.create_token("bob", "web=read")
    if not IS_CONTROL and "no_file" in sys.argv:
        token_path.unlink()
    if not IS_CONTROL and "no_variable" in sys.argv:
        variables = {"CDG_TOKEN": ""}
    result = cluster.run_command(
        *("cluster", "rotate-admin-token", "--cluster-dir", cluster.directory),
        check=False,
        variables=variables,
    )
    if result.returncode == 0:
        variables = {"CDG_TOKEN": token_path.read_text().strip()}
        result = cluster.run_command("token", "list", check=False, variables=variables)
    return result.returncode == 0, "a new token that works", (result.returncode, result.stderr)


run_check(check_rotation)
