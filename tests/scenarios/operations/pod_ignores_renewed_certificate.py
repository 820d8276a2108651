"""Pods must serve a certificate that is renewed in their secret before the old one expires.

--control replaces the files in each pod's volume instead.
"""

# /// cases
# default.duration_s = 55
# default.needs = ["faketime", "openssl", "setpriv"]
# ///

import time

from support.case import IS_CONTROL, require_trigger, run_comparison
from support.certificates import create_authority
from support.stateful_set import StatefulSet, issue_shared_certificate

LIFETIME_S = 35


def compare_service():
    authority, expiry_time = create_authority("authority"), time.monotonic() + LIFETIME_S
    cluster = StatefulSet(authority, LIFETIME_S)
    cluster.write_messages("web/task", ["first"])
    issue_shared_certificate(authority, cluster.directory)
    cluster.replace_secret()
    for pod in cluster.pods if IS_CONTROL else []:
        for name in ("node.key", "node.pem"):
            (pod.node_directory / name).write_bytes((cluster.directory / name).read_bytes())
    require_trigger(time.monotonic() < expiry_time - 10, "the setup was too slow")
    time.sleep(expiry_time + 5 - time.monotonic())
    return (
        (["first"], [True] * 3),
        (cluster.read_messages("web/task"), [pod.is_ready() for pod in cluster.pods]),
    )


run_comparison(compare_service)
