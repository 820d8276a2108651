"""A repository keeps its copy of a deleted thread while nothing can replace that copy.

The argument selects why the cluster says, or has said, that the thread is deleted:

  adopted   The checkout adopts a cluster on which an unrelated thread of that name was deleted.
  restored  A restore has lost the thread, and an unrelated thread of that name was then deleted.
  undone    A restore has undone the deletion, and lacks the last prompt. A watcher then starts.
  absent    The thread is deleted while its git worktree is on an unmounted disk.
"""

# /// cases
# absent = { duration_s = 3 }
# adopted = { duration_s = 4 }
# restored = { duration_s = 4 }
# undone = { duration_s = 7 }
# ///

import sys

from support.case import ROOT, run_comparison, wait_until
from support.directories import THREAD, Directory, create_repository, start_cluster


def record_prompt(directory):
    directory.send_hook("UserPromptSubmit", prompt="Last prompt")
    directory.send_hook("Stop")
    directory.run_shell("cdg sync")


def compute_results():
    variant, cluster = sys.argv[1], start_cluster()
    checkout = create_repository("checkout")
    if variant == "absent":
        checkout.run_shell("cdg init --thread shop/next; git worktree add -q ../linked")
        linked = Directory("linked")
        linked.run_shell(f"cdg init --thread {THREAD}")
        record_prompt(linked)
        checkout.run_shell(
            f"mv ../linked ../unmounted; cdg threads delete {THREAD} --yes; cdg sync;"
            "mv ../unmounted ../linked"
        )
        return True, "Last prompt" in linked.run_shell("cdg log", check=False).stdout
    cluster.run_command("backup", ROOT / "empty")
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    cluster.run_command("backup", ROOT / "partial")
    record_prompt(checkout)
    if variant == "undone":
        checkout.run_shell(f"cdg threads delete {THREAD} --yes; ! cdg sync")
        cluster = cluster.restore_backup("restored", ROOT / "partial")
        checkout.run_shell("cdg init --thread shop/next")
        checkout.start_watcher()
        return True, wait_until(lambda: "Last prompt" in str(cluster.read_messages(THREAD)))
    checkout.run_shell("cdg init --thread shop/next; cdg sync")
    if variant == "adopted":
        cluster = start_cluster("other")
    else:
        cluster = cluster.restore_backup("restored", ROOT / "empty")
    cluster.write_messages(THREAD, ["unrelated"])
    cluster.run_command("threads", "delete", THREAD, "--yes")
    output = checkout.run_shell("cdg sync" + " --adopt-cluster" * (variant == "adopted")).stdout
    checkout.run_shell("cdg sync; cdg sync --prune")
    stores = checkout.root / ".git/cdg/stores"
    store_counts = [len(list(stores.iterdir()))]
    checkout.run_shell("cdg sync --prune --force")
    store_counts.append(len(list(stores.iterdir())))
    return (True, [2, 1]), ("--prune --force" in output, store_counts)


run_comparison(compute_results)
