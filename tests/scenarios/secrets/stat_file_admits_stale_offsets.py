"""A write with offsets from before another thread's redaction is refused, or keeps its meaning.

The client reads with `read_files`, syncs, calls `stat_file`, and writes at the same version.
--control omits `stat_file`.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster
from support.replicas import RpcError
from support.user_checkouts import UserCheckout

TEXT = "für-Jörg-Müller\nlimit = 100\nretries = 3\n"


def check_behavior():
    cluster = Cluster()
    for name in ("bob", "alice"):
        checkout = UserCheckout(name, cluster.variables, {"a.py": TEXT})
        checkout.run_shell(f"cdg init --thread web/{name} && cdg sync")
    with cluster.open_replica("web/bob") as replica:
        replica.call_method("sync")
        version = replica.call_method("read_files")["version"]
        checkout.run_shell("cdg redact --path a.py --offset 0 --length 15 && cdg sync")
        replica.call_method("sync")
        if not IS_CONTROL:
            print(version, replica.call_method("stat_file", path="a.py", unit="utf8"))
        splices = [[TEXT.encode().index(b"100"), 3, "250"]]
        try:
            replica.call_method(
                "edit_file", path="a.py", version=version, unit="utf8", splices=splices
            )
            actual = replica.call_method("read_file", path="a.py")["text"]
        except RpcError as error:
            actual = str(error)
    is_correct = actual.startswith("out_of_range") or "limit = 250\n" in actual
    return is_correct, "out_of_range or limit = 250", repr(actual)


run_check(check_behavior)
