"""A prompt shortens a line, and another one changes that line. `cdg review` lists the first too.

edit: the second prompt replaces a word.
move: it moves the line.
shorten: it deletes another part.
The control omits the second prompt.
"""

# /// cases
# edit = { duration_s = 5 }
# move = { duration_s = 5 }
# shorten = { duration_s = 5 }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.directories import SOURCE_TEXT
from support.reviews import LINE, SHORT_LINE, commit_prompted_texts, list_reviewed_prompts

CHANGED_TEXTS = {
    "edit": SHORT_LINE.replace("response", "reply") + SOURCE_TEXT,
    "move": SOURCE_TEXT + SHORT_LINE,
    "shorten": SHORT_LINE.replace("requests.", "") + SOURCE_TEXT,
}


def check_case():
    texts_by_prompt = {"SHORTEN": SHORT_LINE + SOURCE_TEXT}
    if not IS_CONTROL:
        texts_by_prompt["CHANGE"] = CHANGED_TEXTS[sys.argv[1]]
    prompts = list_reviewed_prompts(commit_prompted_texts(texts_by_prompt, LINE + SOURCE_TEXT))
    return "SHORTEN" in prompts, "a list with SHORTEN", repr(prompts)


run_check(check_case)
