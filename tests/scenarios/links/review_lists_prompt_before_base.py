"""A prompt shortened a line before the base. A person without cdg then commits a change of it.
The review of that commit must not list the prompt, which had no part in the change.

indent: the person indents the line.
move: the person moves it.
With --control the person replaces a word instead.
"""

# /// cases
# indent = { duration_s = 5 }
# move = { duration_s = 5 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, clone_repository
from support.reviews import LINE, SHORT_LINE, commit_prompted_texts, list_reviewed_prompts

CHANGED_TEXTS = {
    "indent": f"    {SHORT_LINE}{SOURCE_TEXT}",
    "move": SOURCE_TEXT + SHORT_LINE,
    "replace": SHORT_LINE.replace("response", "reply") + SOURCE_TEXT,
}


def compute_results():
    checkout = commit_prompted_texts({"SHORTEN": SHORT_LINE + SOURCE_TEXT}, LINE + SOURCE_TEXT)
    clone = clone_repository(checkout, "clone")
    clone.write_file("client.py", CHANGED_TEXTS["replace" if IS_CONTROL else sys.argv[1]])
    clone.run_shell("git commit -qam change")
    return [], list_reviewed_prompts(clone)


run_comparison(compute_results)
