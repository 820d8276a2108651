"""A redaction leaves the ordinary words of later prompts intact.

A committed connection URL is redacted, so its file differs from git's. The user restores that
file, and then sends a prompt that shares words with the URL. A recorded file has all those words,
and no file is quarantined. The control does not restore the file.

stash: the user runs `git stash` instead of `git restore`.
unrecorded_words: no recorded file has the words.
edited: the user also changes the password, which quarantines the file.

A whole restored secret gets placeholders in a prompt, and so does the host of a quarantined URL.
"""

# /// cases
# default = { duration_s = 3 }
# stash = { duration_s = 3 }
# unrecorded_words = { duration_s = 3 }
# edited = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, start_cluster

URL = "postgres://orders_service:Hk39sLq0Zr7@database.internal.example.com/customers"
PROMPT = "Move the customers table of orders_service to the internal postgres database"
README = "The orders_service keeps its customers in an internal postgres database.\n"


def compute_results():
    cluster = start_cluster()
    readme = "" if "unrecorded_words" in sys.argv else README
    checkout = create_repository(
        "checkout", {"settings.py": f"URL = '{URL}'\n{SECRET}\n", "README": readme}
    )
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    for text in (URL, SECRET):
        checkout.run_cdg("redact", "--text", text)
    if not IS_CONTROL:
        checkout.run_shell("git stash -q" if "stash" in sys.argv else "git restore settings.py")
    checkout.run_shell("cdg sync")
    assert not checkout.run_json("status").get("quarantined_paths")
    secret = "" if IS_CONTROL else SECRET
    if "edited" in sys.argv and not IS_CONTROL:
        checkout.replace_text("settings.py", "Hk39sLq0Zr7", "rotated")
        assert checkout.read_json("cdg status")["quarantined_paths"] == ["settings.py"]
        secret = "example.com"

    for prompt in (PROMPT, f"Open {secret}"):
        checkout.send_hook("UserPromptSubmit", prompt=prompt)
        checkout.send_hook("Stop")
    is_masked = f"Open {'*' * len(secret)}".strip() in checkout.run_shell("cdg log").stdout
    checkout.run_shell("cdg sync", check="edited" not in sys.argv)
    prompts = [text for text in cluster.read_messages(THREAD) if text.startswith("Move")]
    return ([PROMPT], True), (prompts, is_masked)


run_comparison(compute_results)
