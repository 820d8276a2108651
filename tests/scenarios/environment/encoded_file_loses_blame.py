"""Blame and hover must describe a line of a file that has a `working-tree-encoding`.

The argument is `UTF-16`, `UTF-16LE` or `ISO-8859-1`. --control stores the file as UTF-8.
"""

# /// cases
# ISO-8859-1 = { duration_s = 2 }
# UTF-16 = { duration_s = 2 }
# UTF-16LE = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository
from support.language_client import LanguageClient


def compute_results(encoding):
    first_line = "café\n" if encoding == "ISO-8859-1" else "one\n"
    attributes = f"*.ps1 text working-tree-encoding={encoding}\n"
    files = {".gitattributes": attributes, "a.ps1": f"{first_line}two\n".encode(encoding)}
    checkout = create_repository("checkout", files)
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Change the script")
    text = f"{first_line}new\n"
    checkout.run_tool_call(
        "Bash",
        {"command": "python edit.py a.ps1"},
        lambda: checkout.write_file("a.ps1", text.encode(encoding)),
    )
    blame = checkout.run_shell("cdg blame a.ps1:2", check=False).stdout
    checkout.read_file = lambda path: text  # An editor decodes the file.
    client = LanguageClient(checkout, "a.ps1")
    position = {"line": 1, "character": 1}
    hover = client.send_request(
        "textDocument/hover", {"textDocument": client.document, "position": position}
    )
    answers = {"blame": blame, "hover": str(hover)}
    return (
        {name: True for name in answers},
        {name: "Change the script" in answer for name, answer in answers.items()},
    )


run_comparison(compute_results, "UTF-8" if IS_CONTROL else sys.argv[1])
