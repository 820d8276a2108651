"""`git apply` must turn the first commit into the thread's files, given the patch of `cdg diff`.

The argument selects the change. The control changes only a text file.
"""

import sys

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, clone_repository, create_repository

CHANGES = {
    "modified_binary": r"printf '\x89PNG\xff\x00\x02' > logo.png",
    "added_binary": r"printf '\x89PNG\xff\x00\x03' > icon.png",
    "latin1_text": r"printf 'greeting=gr\xfc\xdf dich\n' > messages.properties",
    "symlink": "rm CLAUDE.md; ln -s AGENTS.md CLAUDE.md",
}
FILES = {
    "logo.png": b"\x89PNG\xff\x00\x01",
    "messages.properties": b"greeting=gr\xfc\xdf gott\n",
    "CLAUDE.md": "Use tabs.\n",
    "AGENTS.md": "Use spaces.\n",
}


def check_applied_patch():
    checkout = create_repository("checkout", FILES)
    target = clone_repository(checkout, "target")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.replace_text("app.py", "compute(5)", "compute(6)")
    if not IS_CONTROL:
        checkout.run_shell(CHANGES[sys.argv[1]])
    option = "--binary" if "--binary" in checkout.run_shell("cdg diff --help").stdout else ""
    checkout.run_shell(f"cdg diff {option} > ../thread.patch")
    result = target.run_shell("git apply ../thread.patch", check=False)
    differences = target.run_shell(
        "diff -rq --no-dereference -x .git . ../checkout", check=False
    ).stdout.splitlines()
    return (
        not differences,
        "equal files after git apply",
        f"exit status {result.returncode}, stderr {result.stderr!r}, {differences}",
    )


run_check(check_applied_patch)
