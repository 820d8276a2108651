"""Typing in a file that is opened through a symlink must have the user as its author.

`CLAUDE.md` links to `AGENTS.md`. Typing in it during an agent's shell call is attributed to the
agent despite `cdg lsp`; hover there shows the blame of the link, not of the text. --control
opens the target.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository
from support.language_client import LanguageClient


def compute_results():
    owner = create_repository("owner", {"AGENTS.md": "Run the tests.\n"})
    owner.run_shell(f"ln -s AGENTS.md CLAUDE.md; git add -A; cdg init --thread {THREAD}")
    editor = LanguageClient(owner, "AGENTS.md" if IS_CONTROL else "CLAUDE.md")
    editor.replace_buffer("Use tabs.\n" + editor.text)
    owner.send_hook("UserPromptSubmit", prompt="Wait")
    owner.run_shell_call("sleep 1", editor.save_buffer)
    return "user", owner.read_json("cdg blame AGENTS.md:1:1")["author"]


run_comparison(compute_results)
