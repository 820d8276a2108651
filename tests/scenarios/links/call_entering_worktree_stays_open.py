"""A call starts in the checkout and ends in a nested git worktree, where the conversation then
ends normally. Claude Code sends these payloads for `EnterWorktree`, and for a command that
starts with `cd WORKTREE`.

`person`: A person's later edit in the checkout must not be linked to that call. `command`: The
call's message must hold its command. `file`: The file that the call creates in the worktree must
be recorded. --control: for `person` the agent stays in the checkout; otherwise it changes its
directory in a separate call.
"""

import json
import sys
from functools import partial

from support.case import CDG, IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame

PROMPT = "Change the rate in a worktree"


def check_case():
    variant = sys.argv[1]
    checkout, worktree = (
        Checkout("shop", {"tax.py": "RATE = 7\n"}),
        Checkout("shop/.claude/worktrees/rate"),
    )
    checkout.run_cdg("init", "--thread", "shop/rate")
    checkout.run_shell(f"git worktree add -q {worktree.root}")
    session = Session(checkout)
    session.submit_prompt(PROMPT)

    def enter_worktree(command="true"):
        worktree.run_shell(command)
        session.fields["cwd"] = str(worktree.root)

    if variant == "person":
        session.run_call(
            "EnterWorktree", {"name": "rate"}, (lambda: None) if IS_CONTROL else enter_worktree
        )
        session.end_session()
        checkout.run_cdg("status")
        checkout.write_file("tax.py", "RATE = 7\nTYPED_BY_A_PERSON = True\n")
        blame = checkout.blame_text("tax.py", "TYPED")
        return (
            blame["author"] == "joelle",
            "author joelle for an edit after SessionEnd",
            summarize_blame(blame),
        )
    commands = [
        f"cd {worktree.root}",
        "sed -i s/7/REGIONAL_RATE/ tax.py && echo 'LIMIT = 5' > limits.py",
    ]
    for command in commands if IS_CONTROL else [" && ".join(commands)]:
        session.run_call("Bash", {"command": command}, partial(enter_worktree, command))
    session.end_session()
    result = worktree.run_process(
        [CDG, "blame", "limits.py:1:1" if variant == "file" else "tax.py:1:8", "--json"],
        check=False,
    )
    if result.returncode:
        return False, f"the prompt {PROMPT!r}", result.stderr.strip()
    blame = json.loads(result.stdout)
    is_correct = has_prompt(blame, PROMPT) and (
        variant == "file" or "sed -i" in blame["messages"][0]["text"]
    )
    return is_correct, f"the command and the prompt {PROMPT!r}", summarize_blame(blame)


run_check(check_case)
