"""The viewer lists a comment whose text is deleted as deleted, and not at equal text elsewhere.

A reviewer comments on a line of `billing.py`, and a prompt deletes that line. Another prompt writes
an equal line in `search.py`. With --control, that line differs.
`later`: `search.py` is written after the deletion.
`earlier`: it is written before the deletion, so it cannot be a paste of the deleted text.
`earlier_block`: as `earlier`, with two lines.
`much_later_block`: with two lines, and a third prompt changes a file after the deletion.
"""

# /// cases
# earlier = { duration_s = 1 }
# earlier_block = { duration_s = 1 }
# later = { duration_s = 1 }
# much_later_block = { duration_s = 1 }
# ///

import json
import subprocess
import sys
import urllib.parse
import urllib.request

from support.case import IS_CONTROL, ROOT, run_comparison
from support.cluster_commands import start_process
from support.directories import THREAD
from support.replicas import Replica

VARIANT = sys.argv[1]
LINE = "    raise NotImplementedError()\n"
if VARIANT.endswith("block"):
    LINE = "    log_call()\n" + LINE
HEADER = "def charge(card):\n"


def write_history(replica):
    def add_prompt(text):
        return replica.call_method("append_message", role="user", text=text)["message"]

    def write_search():
        text = "def search(query):\n" + ("    pass\n" if IS_CONTROL else LINE)
        replica.call_method(
            "create_file", path="search.py", text=text, cause=add_prompt("Add a search stub")
        )

    replica.call_method("create_file", path="billing.py", text=HEADER + LINE)
    anchor = {"path": "billing.py", "offset": len(HEADER), "length": len(LINE)}
    replica.call_method("add_comment", **anchor, text="Charge the card before the release")
    if VARIANT.startswith("earlier"):
        write_search()
    splice = [len(HEADER), len(LINE), "    card.charge()\n"]
    cause = add_prompt("Implement charge")
    replica.call_method("edit_file", path="billing.py", splices=[splice], cause=cause)
    if VARIANT == "much_later_block":
        replica.call_method("create_file", path="a.md", text="a\n", cause=add_prompt("Add notes"))
    if "later" in VARIANT:
        write_search()
    return replica.call_method("get_status")["version"]


def compute_results():
    with Replica(ROOT / "store", THREAD, {}) as replica:
        version = write_history(replica)
    viewer = start_process(["web", "--store", ROOT / "store", "--port=0"], stdout=subprocess.PIPE)
    url = urllib.parse.urlsplit(viewer.stdout.readline().strip())
    [token] = urllib.parse.parse_qs(url.fragment)["token"]
    query = {"method": "list_comments", "thread": THREAD, "version": version, "limit": 10}
    request = urllib.request.Request(
        f"http://{url.netloc}/api/query",
        json.dumps(query).encode(),
        {"Content-Type": "application/json", "Authorization": f"Bearer {token}"},
    )
    [comment] = json.load(urllib.request.urlopen(request))["items"]
    print(comment)
    return ("billing.py", True), (comment["path"], comment["is_deleted"])


run_comparison(compute_results)
