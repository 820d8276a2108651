"""The deletion of a thread with a lost object needs `--force`, also before the next inventory.

The bucket loses the object, and the operator deletes the thread. The only copy is in a repository
that has started its next thread. With --control, the leader has noticed the loss by then.
"""

# /// cases
# default = { duration_s = 12, failure = "got .'is_refused': False, 'has_prompt': False" }
# ///

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import create_repository, start_cluster
from support.node_faults import generate_hex_text
from support.object_storage import Bucket, wait_for_objects
from support.operations import restart_cluster, sum_metric

PROMPT = "Raise the rate"


def compute_results():
    bucket, cluster = Bucket(), start_cluster()
    laptop = create_repository("laptop")
    laptop.run_shell("cdg init --thread shop/first")
    laptop.run_prompt(PROMPT, lambda: laptop.run_write_call("rates.txt", generate_hex_text(30_000)))
    laptop.send_hook("SessionEnd")
    laptop.run_shell("git add -A; git commit -qm rates; cdg sync")
    laptop.run_shell("cdg init --thread shop/second; cdg sync")
    bucket.write_settings(cluster)
    wait_for_objects(cluster, 1)
    if not IS_CONTROL:  # No inventory can precede the deletion.
        bucket.intercept_request = lambda method, *_: 503 if method == "LIST" else None
    bucket.objects.clear()
    if IS_CONTROL:
        restart_cluster(cluster)
        assert wait_until(lambda: sum_metric(cluster, "cdg_archive_missing_objects") == 1)
    deletion = cluster.run_command("threads", "delete", "shop/first", "--yes", check=False)
    print(deletion.stdout, deletion.stderr, laptop.run_shell("cdg sync", check=False).stdout)
    log = laptop.run_shell("cdg init --thread shop/first; cdg log --oneline", check=False)
    actual = {"is_refused": deletion.returncode != 0, "has_prompt": PROMPT in log.stdout}
    return dict.fromkeys(actual, True), actual


run_comparison(compute_results)
