"""`cdg sync --prune` after a restore never deletes the last copy of a thread's files or messages.

The checkout has left the thread. The argument selects the state after the restore:

  lost       The cluster lacks the thread.
  partial    It lacks the thread's later deltas.
  renamed    An unrelated thread has taken the name.
  read_only  It lacks the later deltas, and the first sync has a token that cannot upload them.
"""

# /// cases
# lost = { duration_s = 4 }
# partial = { duration_s = 4 }
# read_only = { duration_s = 4 }
# renamed = { duration_s = 4 }
# ///

import os
import sys

from support.case import ROOT, run_comparison
from support.directories import THREAD, Directory, create_repository, start_cluster

CONTENT = b"\0\xff" + os.urandom(1000)


def compute_results():
    variant, cluster = sys.argv[1], start_cluster()
    reader_token = cluster.create_token("reader", "shop=read")["CDG_TOKEN"]
    cluster.run_command("backup", ROOT / "backup")
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    if variant in ("partial", "read_only"):
        cluster.run_command("backup", ROOT / "backup")
    checkout.send_hook("UserPromptSubmit", prompt="Add the image")
    checkout.write_file("image.bin", CONTENT)
    checkout.send_hook("Stop")
    checkout.run_shell("cdg sync; cdg init --thread shop/next; cdg sync")
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    if variant == "renamed":
        other = create_repository("other", {"other.txt": "unrelated\n"})
        other.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    if variant == "read_only":
        checkout.run_shell(f"CDG_TOKEN={reader_token} cdg sync --prune", check=False)
    [previous] = checkout.read_json("cdg sync --prune")["previous_threads"]
    checkout.run_shell(f"cdg clone {previous['thread']} ../clone")
    return {"is_pruned": True, "has_file": True, "has_prompt": True}, {
        "is_pruned": previous["pruned"],
        "has_file": (Directory("clone").root / "image.bin").read_bytes() == CONTENT,
        "has_prompt": "Add the image" in cluster.read_messages(previous["thread"]),
    }


run_comparison(compute_results)
