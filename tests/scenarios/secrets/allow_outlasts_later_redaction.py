"""A text that was allowed, and is then redacted again, must be masked when git restores it.

path: the second redaction is `cdg redact --path`.
offline: it is `--text` while the node is down, and the next sync uploads it.
The user then runs `git restore`, and an agent quotes the file. --control omits `--allow`.
"""

# /// cases
# offline = { duration_s = 7 }
# path = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    checkout = create_repository("checkout", {"key.txt": f"{SECRET}\n"})
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync; cdg redact --text {SECRET}")
    if not IS_CONTROL:
        checkout.run_shell(f"cdg redact --text {SECRET} --allow")
    checkout.run_shell("git restore key.txt; cdg sync")
    if "offline" in sys.argv:
        cluster.kill_nodes()
        checkout.run_shell(f"cdg redact --text {SECRET} --timeout-ms 1000", check=False)
        cluster.start_nodes(1)
        cluster.require_health()
    else:
        checkout.run_shell("cdg redact --path key.txt")
    checkout.run_shell("cdg sync")
    assert SECRET not in read_cluster_files(cluster)["key.txt"], "the redaction was not uploaded"
    checkout.run_shell("git restore key.txt; cdg sync")
    checkout.send_hook("UserPromptSubmit", prompt="Read the key")
    checkout.send_hook("Stop", last_assistant_message=f"The key is {SECRET}")
    checkout.run_shell("cdg sync")
    texts = [read_cluster_files(cluster)["key.txt"], *cluster.read_messages(THREAD)]
    return [], [text for text in texts if SECRET in text]


run_comparison(compute_results)
