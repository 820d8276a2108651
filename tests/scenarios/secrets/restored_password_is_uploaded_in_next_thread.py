"""The password of a redacted URL that git has restored must be masked in the next thread too.

After `git restore`, the directory starts another thread, whose agent quotes the password from the
file before the first sync. With --control, it stays in the first thread.
"""

# /// cases
# default = { duration_s = 3, failure = 'got ..I have connected with Qm7' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, start_cluster

URL = f"postgres://orders:{SECRET}@db.example.com/customers"


def compute_results():
    cluster, thread = start_cluster(), THREAD if IS_CONTROL else "shop/next"
    checkout = create_repository("checkout", {"settings.py": f"URL = '{URL}'\n"})
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync; cdg redact --text {URL}")
    checkout.run_shell("git restore settings.py; cdg sync")
    if not IS_CONTROL:
        checkout.run_shell(f"cdg init --thread {thread}")
    checkout.send_hook("UserPromptSubmit", prompt="Check the connection")
    assert SECRET in checkout.read_file("settings.py"), "the file lacks the password"
    checkout.send_hook("Stop", last_assistant_message=f"I have connected with {SECRET} as before.")
    checkout.run_shell("cdg sync")
    return [], [text for text in cluster.read_messages(thread) if SECRET in text]


run_comparison(compute_results)
