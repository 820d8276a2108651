"""An untracked file that predates the thread must stay unrecorded after a move, also if it was
saved since.
"""

import sys

from support.case import IS_CONTROL, run_check
from support.directories import (
    THREAD,
    Directory,
    create_repository,
    start_cluster,
    sync_directories,
)

VARIANT = sys.argv[1]


def check_moved_file():
    start_cluster()
    owner = create_repository("owner", {"docs/guide.md": "# Guide\n"})
    owner.write_file("docs/notes.txt", "draft\nPRIVATE_SALARY_TABLE\n")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    if not IS_CONTROL:
        owner.run_shell(
            {
                "sed": "sed -i s/draft/final/ docs/notes.txt",
                "stash": "git stash -uq; git stash pop -q",
            }[VARIANT]
        )
    owner.run_shell(f"cdg sync; cdg clone {THREAD} ../clone")
    clone = Directory("clone")
    assert clone.read_file("docs/notes.txt") is None, "the file was uploaded before the move"
    owner.run_shell("git mv docs documentation")
    sync_directories(owner, clone)
    assert clone.read_file("documentation/guide.md")
    text = clone.read_file("documentation/notes.txt")
    return text is None, "the clone has no notes.txt", f"its content is {text!r}"


run_check(check_moved_file)
