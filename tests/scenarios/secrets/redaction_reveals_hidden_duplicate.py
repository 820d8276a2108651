"""A redaction does not reveal another store's hidden message with the same external ID.

prefix: the other store has all but the last character, and has synced; `--text` redacts.
offline: the other store has the whole text, and syncs after `--message` has redacted.
offline_prefix: the other store has the prefix, and syncs after `--text` has redacted.
offline_longer: as `offline`, and the other store has more text.

With --control, the other store has the whole text, and syncs before the redaction.
"""

# /// cases
# offline = { duration_s = 5 }
# offline_longer = { duration_s = 5 }
# offline_prefix = { duration_s = 5 }
# prefix = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster

SECRET = "Zb6584442274ee43cZ"


def list_revealed_texts():
    cluster, trigger = Cluster(node_count=1, shard_count=1), "" if IS_CONTROL else sys.argv[1]
    first, second = [cluster.open_replica("web/a", store) for store in ("first", "second")]
    parameters = {"role": "assistant", "text": f"key {SECRET[:-1]}", "external_id": "reply"}
    messages = [r.call_method("append_message", **parameters)["message"] for r in (first, second)]
    first.call_method("extend_message", message=messages[0], text=SECRET[-1])
    if "prefix" not in trigger:
        second.call_method("extend_message", message=messages[1], text=SECRET[-1])
    if "longer" in trigger:
        second.call_method("extend_message", message=messages[1], text=f" and again {SECRET}")
    if "offline" not in trigger:
        second.call_method("sync")
    first.call_method("sync")
    assert len(first.list_texts()) == 1, "the listing has a duplicate before the redaction"
    options = ["--text", SECRET] if "prefix" in sys.argv[1] else ["--message", messages[0]]
    cluster.run_command("redact", "--store", ROOT / "first", *options)
    second.call_method("sync")

    def read_texts():
        return [text for text in cluster.read_messages("web/a") if SECRET[:-1] in text]

    wait_until(lambda: not read_texts(), 8, 1)
    return [], read_texts()


run_comparison(list_revealed_texts)
