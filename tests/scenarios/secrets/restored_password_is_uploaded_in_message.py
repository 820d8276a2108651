"""After git restores a redacted URL, an agent's quote of its password must not be uploaded.

The agent reads the restored file, and names the password in its reply.
With --control, it quotes the whole URL.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, start_cluster

URL = f"postgres://orders:{SECRET}@db.example.com/customers"


def compute_results():
    cluster = start_cluster()
    checkout = create_repository("checkout", {"settings.py": f"URL = '{URL}'\n"})
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    checkout.run_cdg("redact", "--text", URL)
    checkout.run_shell("git stash -q; cdg sync")
    assert SECRET in checkout.read_file("settings.py"), "git did not restore the URL"
    quote = URL if IS_CONTROL else SECRET
    checkout.send_hook("UserPromptSubmit", prompt="Check the connection")
    checkout.send_hook("Stop", last_assistant_message=f"I have connected with {quote} as before.")
    checkout.run_shell("cdg sync")
    return [], [text for text in cluster.read_messages(THREAD) if SECRET in text]


run_comparison(compute_results)
