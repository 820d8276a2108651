"""A guest's one-line edit in a submodule that the owner has not checked out must stay one line.

The owner cloned without --recurse-submodules. Blame must not credit the prompt with the other lines
of the file, and `cdg revert` of the prompt must not delete the file. With `collision`, the owner
checks the submodule out later, and must get one copy of the file. With --control, the owner has the
submodule from the start.
"""

# /// cases
# default = { duration_s = 4 }
# collision = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SOURCE_TEXT,
    THREAD,
    clone_repository,
    create_repository,
    start_cluster,
    sync_directories,
)

SUBMODULE_COMMAND = "git -c protocol.file.allow=always submodule --quiet"
PATH = "library/app.py"


def compute_results():
    start_cluster()
    create_repository("library")
    upstream = create_repository("upstream")
    upstream.run_shell(f"{SUBMODULE_COMMAND} add ../library; git commit -qm library")
    owner, guest = clone_repository(upstream, "owner"), clone_repository(upstream, "guest")
    for directory in (owner, guest) if IS_CONTROL else (guest,):
        directory.run_shell(f"{SUBMODULE_COMMAND} update --init")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    guest.run_shell(f"cdg clone {THREAD} .")
    guest.send_hook("UserPromptSubmit", prompt="Cache the value")
    guest.run_shell_call(f"sed -i 's/compute(20)/read_cache(20)/' {PATH}")
    guest.send_hook("Stop")
    sync_directories(guest, owner)
    if "collision" in sys.argv:
        owner.run_shell(f"{SUBMODULE_COMMAND} update --init; cdg sync")
        return ["app.py"], owner.run_shell("ls library").stdout.split()
    author = guest.run_json("blame", f"{PATH}:3")["author"]
    guest.run_shell(f"cdg revert {guest.find_message_id('Cache the value')}")
    text = guest.read_file(PATH)
    state = {SOURCE_TEXT: "original", None: "deleted"}.get(text, text)
    return {"author_of_line_3": "git", "file": "original"}, {
        "author_of_line_3": author,
        "file": state,
    }


run_comparison(compute_results)
