"""An edit at an offset from the length that `stat_file` returns after a redaction must be accepted.

The client calls `read_files` once before the redaction. --control omits that call.
"""

# /// cases
# default = { duration_s = 2, failure = 'got .*out_of_range' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster, RpcError
from support.user_checkouts import Checkout


def compute_results():
    cluster, errors = Cluster(node_count=1), []
    for name in ("one", "two"):
        checkout = Checkout(name, cluster.variables, {"a.py": "für-Jörg-Müller\nlimit = 100\n"})
        checkout.run_shell(f"cdg init --thread web/{name} && cdg sync")
    with cluster.open_replica("web/one") as replica:
        replica.call_method("sync")
        if not IS_CONTROL:
            replica.call_method("read_files")
        checkout.run_shell("cdg redact --path a.py --offset 0 --length 15 && cdg sync")
        for _ in range(3):
            replica.call_method("sync")
            replica.call_method("append_message", role="user", text="Append a line")
            status = replica.call_method("stat_file", path="a.py", unit="utf8")
            try:
                replica.call_method(
                    "edit_file",
                    path="a.py",
                    version=status["version"],
                    unit="utf8",
                    splices=[[status["length"] - 4, 3, "250"]],
                )
            except RpcError as error:
                errors.append(str(error)[:12])
    return [], errors


run_comparison(compute_results)
