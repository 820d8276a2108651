"""After an upgrade in place, a guest's unsynced work must reach its owner, and a stale save must
not delete what the guest received under the earlier release.

The work is recorded, only spooled by hooks, and not scanned. An open call may also have delayed a
received change. The argument is the release. --control uses the current one.
"""

# /// cases
# "0.1" = { duration_s = 4, needs = ["0.1"] }
# "0.2" = { duration_s = 4, needs = ["0.2"] }
# "0.3" = { duration_s = 4, needs = ["0.3"] }
# "0.3.1" = { duration_s = 4, needs = ["0.3.1"] }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SOURCE_TEXT,
    create_shared_checkouts,
    start_cluster,
    sync_directories,
)
from support.holds import assert_hold, list_held_paths
from support.releases import select_release, upgrade_cluster

FILES = {name: "first\nsecond\n" for name in ("recorded", "spooled", "unscanned", "delayed")}


def compute_results():
    select_release("current" if IS_CONTROL else sys.argv[1])
    cluster = start_cluster()
    owner, guest = create_shared_checkouts(FILES)
    owner.replace_text("app.py", "value_4 ", "received = 1\nvalue_4 ")
    owner.replace_text("delayed", "second", "remote")
    sync_directories(owner)
    tool_input = {"file_path": str(guest.root / "delayed"), "old_string": "x", "new_string": "y"}
    guest.send_hook("PreToolUse", tool_name="Edit", tool_use_id="open", tool_input=tool_input)
    sync_directories(guest)
    guest.replace_text("recorded", "first", "edited")
    guest.run_shell("cdg status")
    guest.send_hook("UserPromptSubmit", prompt="Edit the file")
    guest.run_edit_call("spooled", "first", "edited")
    guest.replace_text("unscanned", "first", "edited")

    upgrade_cluster(cluster)
    sync_directories(guest, owner)
    messages = owner.read_json("cdg blame spooled:1:1")["messages"]
    actual = (
        [{name: directory.read_file(name) for name in FILES} for directory in (owner, guest)],
        list_held_paths(owner),
        messages[-1]["text"],
        [directory.read_json("cdg status")["owner"] for directory in (owner, guest)],
    )
    published_text = owner.read_file("app.py")
    guest.write_file("app.py", SOURCE_TEXT)
    assert_hold(guest, owner, "app.py", SOURCE_TEXT, published_text, False)
    files = dict.fromkeys(FILES, "edited\nsecond\n") | {"delayed": "first\nremote\n"}
    return ([files] * 2, [], "Edit the file", [True, False]), actual


run_comparison(compute_results)
