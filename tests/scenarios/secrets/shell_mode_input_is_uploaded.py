"""A person's `!` command must not be recorded, and its turn must not get the previous prompt.

With --control the command has no secret.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET
from support.transcripts import read_root_text, start_session

PROMPT = "Set up the project"


def compute_results():
    checkout, session = start_session(PROMPT)
    session.end_turn()
    session.fields["prompt_id"] = "next"
    command = "ls" if IS_CONTROL else f"echo {SECRET} > keys.local"
    checkout.run_shell(command)
    session.append_record("user", message={"content": f"<bash-input>{command}</bash-input>"})
    session.run_write("rates.py", "rates = []\n")
    has_prompt = read_root_text(checkout, "rates.py") == PROMPT
    return [False, False], [SECRET in checkout.run_shell("cdg log --json").stdout, has_prompt]


run_comparison(compute_results)
