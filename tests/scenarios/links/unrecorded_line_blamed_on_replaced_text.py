"""An unrecorded line must not get the prompt of the line that it replaced.

The user rewrites an agent's line in an assume-unchanged file. Hover shows the agent and its
prompt as the exact cause of the user's text. --control omits the flag.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository
from support.language_client import LanguageClient


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="Rename the value")
    owner.run_edit_call("app.py", "value_1 ", "renamed ")
    owner.run_shell("git commit -qam rename")
    if not IS_CONTROL:
        owner.run_shell("git update-index --assume-unchanged app.py")
    owner.replace_text("app.py", "renamed = compute(1)", "import local_settings")
    editor = LanguageClient(owner, "app.py")
    parameters = {"textDocument": editor.document, "position": {"line": 0, "character": 1}}
    hover = editor.send_request("textDocument/hover", parameters)
    return False, "Rename the value" in str(hover)


run_comparison(compute_results)
