"""Gemini CLI's `replace` accepts a path that is only the end of a file's path, and edits that file.
Its hooks have the path of the model, and the closing one names the real file in its response.
It also removes a leading `@` from a path.

`link`: The edit must be linked to the call. `secret`: The file is in the user's global git ignore
file, so the call's input must not be uploaded. `at_sign`: The same for the path `@deploy/...`, and
a rule in .gitignore. --control passes the real path.
"""

# /// cases
# at_sign = { duration_s = 3 }
# link = { duration_s = 3 }
# secret = { duration_s = 3 }
# ///

import sys

from support.agent_sessions import AgentSession, list_uploaded_copies
from support.case import IS_CONTROL, ROOT, run_check
from support.conversations import Checkout, has_prompt, summarize_blame
from support.directories import SECRET
from support.local_cluster import Cluster

THREAD = "shop/task"
PROMPT = "Replace the license"
PATH = "deploy/license.yaml"


def check_case():
    cluster, is_secret = Cluster(node_count=1, shard_count=2), sys.argv[1] != "link"
    files = {"tax.py": "RATE = 7\n"} | ({} if is_secret else {PATH: "license: none\n"})
    given_path = "license.yaml"
    if sys.argv[1] == "at_sign":
        files[".gitignore"], given_path = f"{PATH}\n", f"@{PATH}"
    checkout = Checkout("shop", files, cluster=cluster)
    if sys.argv[1] == "secret":
        (ROOT / "home-joelle/.config/git").mkdir(parents=True)
        (ROOT / "home-joelle/.config/git/ignore").write_text(f"{PATH}\n")
    if is_secret:
        checkout.write_file(PATH, "license: none\n")
    checkout.run_json("init", "--thread", THREAD)
    session = AgentSession(checkout, "gemini")
    session.send_event("prompt", text=PROMPT)
    real_path = str(checkout.root / PATH)
    session.run_call(
        "replace",
        {
            "file_path": PATH if IS_CONTROL else given_path,
            "old_string": "none",
            "new_string": SECRET,
        },
        lambda: checkout.replace_text(PATH, "none", SECRET),
        {
            "llmContent": f"Successfully modified file: {real_path} (1 replacements).",
            "returnDisplay": {"fileName": "license.yaml", "filePath": real_path},
        },
    )
    session.end_session()
    if is_secret:
        copies = list_uploaded_copies(checkout, cluster, THREAD)
        return not copies, "no uploaded message with the new value", copies
    blame = checkout.blame_text(PATH, SECRET)
    return (
        blame["author"] == "gemini" and has_prompt(blame, PROMPT),
        f"author=gemini and the prompt {PROMPT!r}",
        summarize_blame(blame),
    )


run_check(check_case)
