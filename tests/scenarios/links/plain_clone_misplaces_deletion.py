"""A prompt shortens a line. Line blame in a plain clone gives the column of the deletion.

The control runs blame in the thread's checkout.
"""

# /// cases
# default = { duration_s = 5 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import clone_repository
from support.reviews import LINE, SHORT_LINE, commit_prompted_texts


def compute_results():
    directory = commit_prompted_texts({"SHORTEN": SHORT_LINE}, LINE)
    if not IS_CONTROL:
        directory = clone_repository(directory, "clone")
    blame = directory.run_json("blame", "client.py:1")
    return (True, SHORT_LINE.index(")") + 1), (blame["deleted"], blame["column"])


run_comparison(compute_results)
