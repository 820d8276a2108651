"""An object that an operator has copied to a key with two slashes must not stop the archiving.

--control copies it into a subdirectory instead.
"""

# /// cases
# default = { duration_s = 20 }
# ///

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import start_cluster
from support.node_faults import generate_text
from support.object_storage import Bucket


def compute_results():
    cluster, bucket = start_cluster(), Bucket()
    bucket.write_settings(cluster)
    cluster.write_messages("shop/first", [generate_text(40_000)])
    assert wait_until(lambda: bucket.objects, 60), "the thread is not archived after 60 s"
    [(key, content)] = bucket.objects.items()
    shard_prefix, name = key.rsplit("/", 1)
    bucket.objects[f"{shard_prefix}/{'copy' if IS_CONTROL else ''}/{name}"] = content
    cluster.write_messages("shop/second", [generate_text(40_000)])
    return {"archived": True}, {"archived": wait_until(lambda: len(bucket.objects) > 2, 15)}


run_comparison(compute_results)
