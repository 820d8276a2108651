"""A repository must keep a deleted thread that it last synced before a restore.

The backup lacks the laptop's last prompt in `shop/first`. While the laptop is offline, the cluster
is restored, and retention then deletes both threads of the laptop. The argument selects the command
that the laptop runs on its return. In the control, the current thread is in a project without
retention.
"""

# /// cases
# sync = { duration_s = 15 }
# watch = { duration_s = 20 }
# ///

import json
import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import create_repository, start_cluster

PROMPT = "Raise the rate"


def list_shop_threads(cluster):
    threads = json.loads(cluster.run_command("threads", "--json").stdout)["threads"]
    return [thread["name"] for thread in threads if thread["name"].startswith("shop/")]


def compute_results():
    cluster, laptop = start_cluster(), create_repository("laptop")
    current_thread = "web/second" if IS_CONTROL else "shop/second"
    laptop.run_shell(f"cdg init --thread {current_thread}; cdg sync")
    laptop.run_shell("cdg init --thread shop/first; cdg sync")
    cluster.run_command("backup", ROOT / "backup")
    laptop.send_hook("UserPromptSubmit", prompt=PROMPT)
    laptop.send_hook("Stop")
    laptop.send_hook("SessionEnd")
    laptop.run_shell(f"cdg sync; cdg init --thread {current_thread}; cdg sync")

    cluster = cluster.restore_backup("restored", ROOT / "backup")
    cluster.run_command("retention", "set", "shop", "2s", "--allow-short-period", "--yes")
    assert wait_until(lambda: not list_shop_threads(cluster), 30, 0.5)

    if "watch" in sys.argv:
        watcher = laptop.start_watcher()
        time.sleep(3)
        watcher.kill()
    else:
        print(laptop.run_shell("cdg sync 2>&1", check=False).stdout)
    log = laptop.run_shell("cdg init --thread shop/first; cdg log --oneline", check=False)
    return "the prompt is kept", f"the prompt is {'kept' if PROMPT in log.stdout else 'lost'}"


run_comparison(compute_results)
