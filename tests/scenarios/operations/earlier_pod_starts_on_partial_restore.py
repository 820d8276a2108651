"""Pods that have waited since the loss of their volumes must not start on a partial restore.

The operator follows the guide: restore, replace the secret, and copy each node directory into its
pod, at 2 MB/s. In the control the pods start after the secret is replaced.
"""

# /// cases
# default = { duration_s = 50, needs = ["setpriv"] }
# ///

import os
import subprocess
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.stateful_set import USER_ID, StatefulSet

CHUNK_BYTES = 200_000


def copy_into_pod(directory, pod):
    archive = subprocess.run(["tar", "-C", directory, "-cf", "-", "."], capture_output=True).stdout
    command = ["tar", "-xmf", "-", "-C", pod.volume, "--one-top-level=node"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, user=USER_ID, group=USER_ID) as process:
        for offset in range(0, len(archive), CHUNK_BYTES):
            process.stdin.write(archive[offset : offset + CHUNK_BYTES])
            process.stdin.flush()
            time.sleep(0.1)
    assert process.returncode == 0, f"tar exited with {process.returncode}"


def compare_restored_cluster():
    cluster, texts = StatefulSet(), [os.urandom(3_000_000).hex()]
    cluster.write_messages("web/task", texts)
    cluster.run_command("backup", ROOT / "backup")
    for pod in cluster.pods:
        pod.stop_process(9)
        pod.create_volume()
    for pod in [] if IS_CONTROL else cluster.pods:
        pod.start_process()
        assert wait_until((pod.node_directory / "cdg.toml").exists), f"{pod.name} has no cdg.toml"
    cluster.run_command(
        *("cluster", "restore", "--backup", ROOT / "backup", "--previous-dir", cluster.directory),
        *("--output-dir", ROOT / "restored", *(f"--node={pod.address}" for pod in cluster.pods)),
    )
    cluster.directory = ROOT / "restored"
    cluster.replace_secret()
    for pod in cluster.pods if IS_CONTROL else []:
        pod.start_process()
    time.sleep(2)
    for node_id, pod in enumerate(cluster.pods, 1):
        copy_into_pod(cluster.directory / f"node-{node_id}", pod)

    def restart_and_check_health():
        for pod in filter(lambda pod: pod.process.poll() is not None, cluster.pods):
            pod.start_process()
        return cluster.is_healthy()

    is_healthy = wait_until(restart_and_check_health, 30, 1)
    return (
        {"healthy": True, "has the message": True},
        {
            "healthy": is_healthy,
            "has the message": cluster.read_messages("web/task") == texts,
        },
    )


run_comparison(compare_restored_cluster)
