"""`cdg lsp` must keep answering after a buffer gets half of a surrogate pair.

A JavaScript editor's strings can hold one, and JSON writes it as the escape \\ud83d. --control
inserts the whole pair.
"""

# /// cases
# default = { duration_s = 1, failure = 'got .exit status 1' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_old_repository
from support.language_client import LanguageClient


def compute_results():
    checkout = create_old_repository("shop")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    client = LanguageClient(checkout, "app.py")
    try:
        client.replace_buffer(client.text + ("# \U0001f600\n" if IS_CONTROL else "# \ud83d\n"))
        position = {"line": 0, "character": 0}
        client.send_request(
            "textDocument/hover", {"textDocument": client.document, "position": position}
        )
    except (IndexError, BrokenPipeError):
        return "an answer", f"exit status {client.process.wait(10)}"
    return "an answer", "an answer"


run_comparison(compute_results)
