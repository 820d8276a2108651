"""A shell call's edit of a file in a fork must be linked to that call's prompt.

The call selects the fork by a parameter: `workdir` of OpenCode, or `dir_path` of Gemini CLI.
--control selects it with `cd`.
"""

# /// cases
# gemini = { duration_s = 2 }
# opencode = { duration_s = 2 }
# ///

import sys

from support.agent_sessions import AgentSession
from support.case import IS_CONTROL, run_check
from support.conversations import has_prompt, summarize_blame
from support.directories import THREAD, create_fork, create_old_repository

PROMPT = "Raise the rate in the fork"


def check_case():
    checkout = create_old_repository("shop", {"tax.py": "RATE = 7\n"})
    checkout.run_shell(f"cdg init --thread {THREAD}")
    fork, session = create_fork(checkout, "fork"), AgentSession(checkout, sys.argv[1])
    session.send_event("prompt", text=PROMPT)
    session.run_shell_call("sed -i s/7/900/ tax.py", fork.root, uses_cd=IS_CONTROL)
    session.end_session()
    checkout.run_json("status")
    blame = fork.run_json("blame", "tax.py:1:8")
    return (
        blame["author"] == sys.argv[1] and has_prompt(blame, PROMPT),
        f"author={sys.argv[1]} and the prompt {PROMPT!r}",
        summarize_blame(blame),
    )


run_check(check_case)
