"""The edit of a `cdg run` inside another one leads to the prompt of both.

The control omits the inner `cdg run`.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.sandboxes import create_sandbox, list_blamed_prompts


def compute_results():
    sandbox, message_id = create_sandbox("GENERATE")
    prefix = "" if IS_CONTROL else "cdg run --"
    sandbox.run_shell(f"cdg run --cause {message_id} -- {prefix} sh -c 'echo inner > inner.txt'")
    return ["GENERATE"], list_blamed_prompts(sandbox, "inner.txt")


run_comparison(compute_results)
