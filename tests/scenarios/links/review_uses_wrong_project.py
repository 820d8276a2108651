"""`cdg review` runs in a directory that is not named after the project.

thread: the directory has a thread, so the review uses that thread's project.
clone: it is a plain clone, so the Markdown says that the project has no indexed threads.
The control names the directory after the project.
"""

# /// cases
# clone = { duration_s = 5 }
# thread = { duration_s = 5 }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.directories import clone_repository
from support.reviews import LINE, commit_prompted_texts


def check_case():
    directory_name = "shop" if IS_CONTROL else "checkout"
    directory = commit_prompted_texts({"REQUEST": LINE}, "", directory_name)
    expected_texts = ["REQUEST"]
    if "clone" in sys.argv:
        directory = clone_repository(directory, "clone")
        expected_texts.append("no indexed threads")
    markdown = directory.run_cdg("review", "HEAD~1..HEAD", "--format", "markdown").stdout
    return (
        any(text in markdown for text in expected_texts),
        f"Markdown with one of {expected_texts}",
        repr(markdown[:200]),
    )


run_check(check_case)
