"""A "replace all" of 30,000 matches in 1.7 MB must be recorded as exact typing, without a hold.

The editor sends one ranged change for each match, and saves 2 s later, beside a watcher. One match
is in the owner's line. With --control, only the last 100 matches are replaced.
"""

# /// cases
# default = { duration_s = 35, failure = 'got \(.unknown., \[.table.py', intermittent = true }
# ///

import time

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.holds import list_held_paths
from support.language_client import LanguageClient

LINE_COUNT = 30_000
FIRST_INDEX = LINE_COUNT - 100 if IS_CONTROL else 0
OLD_NAME, NEW_NAME = "old_name", "new_name"


def format_line(index):
    return f"{OLD_NAME}(argument_{index}, value_{index}, 'some more text')\n"


def compute_results():
    owner, guest = create_shared_checkouts(
        {"table.py": "".join(map(format_line, range(LINE_COUNT - 1)))}
    )
    owner.write_file("table.py", owner.read_file("table.py") + format_line(LINE_COUNT - 1))
    sync_directories(owner, guest)
    guest.start_watcher()
    client = LanguageClient(guest, "table.py")
    text = NEW_NAME.join(client.text.rsplit(OLD_NAME, LINE_COUNT - FIRST_INDEX))
    changes = [
        {
            "range": {
                "start": {"line": index, "character": 0},
                "end": {"line": index, "character": len(OLD_NAME)},
            },
            "text": NEW_NAME,
        }
        for index in reversed(range(FIRST_INDEX, LINE_COUNT))
    ]
    start_time = time.monotonic()
    client.send_message(
        "textDocument/didChange", {"textDocument": client.document, "contentChanges": changes}
    )
    time.sleep(2)
    client.text = text
    client.save_buffer()
    print(f"the server answered after {time.monotonic() - start_time:.0f} s")
    sync_directories(guest)
    return ("exact", []), (
        guest.run_json("blame", f"table.py:{LINE_COUNT}:1")["certainty"],
        list_held_paths(guest),
    )


run_comparison(compute_results)
