"""One `edit_file` call may hold 64 MiB of UTF-8. --control: each call holds half as much."""

from support.case import IS_CONTROL, ROOT, run_check
from support.network_cluster import Replica, RpcError

MIB = (1 << 20) // (2 if IS_CONTROL else 1)


def check_behavior(directory):
    replica, errors = Replica(directory / "store", "shop/task", {}), []
    for path, splices in (
        ("64 MiB in one splice", [[0, 0, "a" * (64 * MIB)]]),
        ("60 MiB in splices of 40 bytes", [[0, 0, "a" * 40]] * (60 * MIB // 40)),
    ):
        replica.call_method("create_file", path=path, text="")
        if isinstance(
            result := replica.try_method("edit_file", path=path, splices=splices), RpcError
        ):
            errors.append(f"{path}: {result}")
    return not errors, "both calls to be saved", errors or "both saved"


run_check(check_behavior, ROOT)
