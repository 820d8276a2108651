"""Beyond `max_frames_per_second` a client must retry and finish by itself. The limit is 3.
--control: it is 50.
"""

from support.case import IS_CONTROL, ROOT, run_check
from support.network_cluster import Cluster, Replica, RpcError
from support.network_paths import generate_text, set_limits


def check_behavior(directory):
    cluster = Cluster(directory, should_start=False)
    set_limits(cluster, max_frames_per_second=50 if IS_CONTROL else 3)
    for node in cluster.nodes:
        node.start_process()
    if not cluster.wait_until_healthy(15):
        assert "max_frames_per_second" in cluster.nodes[0].log_path.read_text(), (
            "the cluster is not healthy"
        )
        return True, "the limit to work or to be refused", "a refused configuration"
    replica = Replica(directory / "store", "shop/task", cluster.variables)
    replica.call_method("append_message", role="tool", text=generate_text(500_000))
    result = replica.try_method("sync", timeout_ms=30_000)
    return (
        not isinstance(result, RpcError),
        "an upload of about 30 frames to finish in 30 s",
        result,
    )


run_check(check_behavior, ROOT)
