"""No checkout may upload redacted text again.

A committed URL has a password, and the only synced thread of that commit is deleted. A checkout
whose thread was never synced has changed only the URL's host. --control keeps the synced thread.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    Directory,
    clone_repository,
    create_repository,
    start_cluster,
)

URL = f"postgres://app:{SECRET}@staging"


def compute_results():
    start_cluster()
    redactor = create_repository("redactor")
    redactor.run_shell("cdg init --thread shop/other; cdg sync")
    author = create_repository("author", {"settings.py": f"DATABASE = '{URL}'\n"})
    author.run_shell("cdg init --thread shop/first; cdg sync")
    if not IS_CONTROL:
        author.run_shell("cdg threads delete shop/first --yes")
    editor = clone_repository(author, "editor")
    editor.run_shell("cdg init --thread shop/second")
    editor.replace_text("settings.py", "staging", "db2")
    editor.run_shell("cdg status")
    redactor.run_shell(f"cdg redact --text {URL}")
    for _ in range(2):
        assert "quarantined" in editor.run_shell("cdg sync", check=False).stderr
    editor.run_shell("cdg clone shop/second ../reader")
    text = Directory("reader").read_file("settings.py")
    return {"has_password": False}, {"has_password": SECRET in text}


run_comparison(compute_results)
