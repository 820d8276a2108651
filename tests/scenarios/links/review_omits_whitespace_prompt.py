"""A prompt indents a line of Python into a block. `cdg review` lists that prompt.

With --control the prompt also replaces a word.
"""

# /// cases
# default = { duration_s = 5 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.reviews import commit_prompted_texts, list_reviewed_prompts

BLOCK = "if is_debug:\n    log_request()\n"


def compute_results():
    line = "check_role()\n" if IS_CONTROL else "check_permission()\n"
    checkout = commit_prompted_texts(
        {"INDENT": f"{BLOCK}    {line}"}, f"{BLOCK}check_permission()\n"
    )
    return ["INDENT"], list_reviewed_prompts(checkout)


run_comparison(compute_results)
