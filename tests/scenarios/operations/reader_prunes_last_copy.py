"""`cdg sync --prune` with a read-only token keeps message text that a restored cluster lacks.

A files-first replica has restored all deltas of a thread that the checkout has left, but not their
text. --control gives the token the write role.
"""

# /// cases
# default = { duration_s = 8 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, create_repository, start_cluster
from support.pending_text import append_large_messages, download_files_first


def compute_results():
    cluster = start_cluster()
    token = cluster.create_token("user", "shop=write" if IS_CONTROL else "shop=read")["CDG_TOKEN"]
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    cluster.run_command("backup", ROOT / "backup")
    with cluster.open_replica(THREAD) as writer:
        append_large_messages(writer)
    checkout.send_hook("UserPromptSubmit", prompt="Explain the build")
    checkout.send_hook("Stop")
    checkout.run_shell("cdg sync; cdg init --thread shop/next; cdg sync")
    download_files_first(cluster, "partial")
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    with cluster.open_replica(THREAD, "partial") as replica:
        replica.call_method("sync")
    pruned_threads = [
        previous["thread"]
        for prefix in (f"CDG_TOKEN={token}", f"CDG_TOKEN={token}", "")
        for previous in checkout.read_json(f"{prefix} cdg sync --prune")["previous_threads"]
        if previous["pruned"]
    ]
    return {"pruned_threads": [THREAD], "has_prompt": True}, {
        "pruned_threads": pruned_threads,
        "has_prompt": "Explain the build" in str(cluster.read_messages(THREAD)),
    }


run_comparison(compute_results)
