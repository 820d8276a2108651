"""Search lowercases instead of case folding, and splits words at combining marks."""

# /// cases
# default = { duration_s = 3 }
# ///

import json

from support.case import IS_CONTROL, run_check, wait_until
from support.directories import start_cluster

# Prompt, query, and whether the query is a whole word of the prompt in some letter case.
CASES = [
    ("Gr\u00f6\u00dfe anpassen", "GR\u00d6SSE", True),
    ("update the re\u0301sume\u0301 parser", "r\u00e9sum\u00e9", True),
    ("\u0915\u094d\u0930\u092e \u092c\u0926\u0932\u094b", "\u0930\u092e", False),
]
CONTROL_CASES = [
    ("H\u00f6he anpassen", "H\u00d6HE", True),
    ("update the r\u00e9sum\u00e9 parser", "r\u00e9sum\u00e9", True),
    ("\u0928\u0930\u092e", "\u0930\u092e", False),
]


def search_prompts():
    cluster, cases = start_cluster(), CONTROL_CASES if IS_CONTROL else CASES
    cluster.write_messages("shop/task", [prompt for prompt, _, _ in cases])

    def is_listed(prompt, *words):
        return prompt in json.dumps(
            json.loads(cluster.run_command("search", *words, "--json").stdout), ensure_ascii=False
        )

    assert wait_until(lambda: all(is_listed(prompt) for prompt, _, _ in cases)), (
        "the prompts are not indexed"
    )
    expected, actual = (
        [is_match for _, _, is_match in cases],
        [is_listed(prompt, query) for prompt, query, _ in cases],
    )
    return actual == expected, f"matches {expected}", f"matches {actual}"


run_check(search_prompts)
