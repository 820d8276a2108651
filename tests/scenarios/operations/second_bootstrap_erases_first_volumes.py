"""Volumes of a cluster must keep their data when they meet the nodes of a second bootstrap.

The pods get empty volumes, and the bootstrap is repeated. The first volumes are then attached
again, one pod at a time. --control attaches them while all pods are stopped.
"""

# /// cases
# default = { duration_s = 40, needs = ["setpriv"] }
# ///

import shutil

from support.case import IS_CONTROL, run_comparison, wait_until
from support.stateful_set import StatefulSet


def attach_first_volume(pod):
    if (first_volume := pod.volume.with_suffix(".first")).exists():
        shutil.rmtree(pod.volume)
        first_volume.rename(pod.volume)


def compare_messages():
    cluster = StatefulSet()
    cluster.write_messages("web/task", ["acknowledged"])
    for pod in cluster.pods:
        pod.stop_process(9)
    for pod in cluster.pods:
        pod.volume.rename(pod.volume.with_suffix(".first"))
        pod.create_volume()
        pod.start_process()
    if cluster.pods[0].run_bootstrap().returncode == 0:
        cluster.require_health()
    for pod in [] if IS_CONTROL else reversed(cluster.pods):
        pod.stop_process()
        attach_first_volume(pod)
        pod.start_process()
        # A rolling update stops at a pod that does not become ready.
        if not wait_until(pod.is_ready, 30):
            break
    for pod in cluster.pods:
        pod.stop_process(9)
    for pod in cluster.pods:
        attach_first_volume(pod)
        pod.start_process()
    wait_until(cluster.is_healthy, 30)
    return ["acknowledged"], cluster.read_messages("web/task")


run_comparison(compare_messages)
