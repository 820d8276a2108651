"""A line keeps its prompt, also if a later conversation writes an equal line on another git branch.

One conversation commits a line on `feature`. A second one commits it on `attempt`, which is never
merged. A third continues on `feature`. With --control, the second one writes another line.
"""

# /// cases
# default = { duration_s = 3, failure = 'got .*certainty=exact.*Try another approach' }
# ///

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame
from support.directories import SOURCE_TEXT

PROMPT = "Add the regional rate"
LINE = "def load_regional_rate(customer, shipping_address, retry_count=3):\n"


def commit_edit(checkout, prompt, old_text, new_text):
    session = Session(checkout)
    session.submit_prompt(prompt)
    session.run_edit("tax.py", old_text, new_text)
    session.run_bash("git commit -qam edit")
    session.end_session()


def check_blame():
    checkout = Checkout("shop", {"tax.py": SOURCE_TEXT})
    checkout.enable_recording()
    checkout.run_shell("git switch -qc feature")
    commit_edit(checkout, PROMPT, "value_3 =", LINE + "value_3 =")
    checkout.run_shell("git switch -qc attempt main")
    line = "RATE = 7\n" if IS_CONTROL else LINE
    commit_edit(checkout, "Try another approach", "value_3 =", line + "value_3 =")
    checkout.run_shell("git switch -q feature")
    commit_edit(checkout, "Cache the value", "compute(20)", "read_cache(20)")
    blame = checkout.blame_text("tax.py", "load_regional_rate")
    return has_prompt(blame, PROMPT), f"the prompt {PROMPT!r}", summarize_blame(blame)


run_check(check_blame)
