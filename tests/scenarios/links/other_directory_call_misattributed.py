"""A call that concerns a sibling git worktree must link its edits, and no others, to its
prompt.

`patch`: one `apply_patch` names the sibling's file first, and then one of the current
directory. `competing`: `cd SIBLING && make test` overlaps the shell call of the sibling's own
agent. `person`: a person saves a file in the sibling during that call. `threadless`: a shell
call is the first to edit a sibling that has no thread. `entered`: the agent's current directory
changes to the sibling during the turn. `background`, `parent`, `find`: other shell calls that
edit the sibling. `early [DELAY_S]`: the edit follows the first prompt of a new thread after
DELAY_S. --control omits the variant's trigger.

`person` and `background` are twins: the call names only the sibling's directory, so for both it is
the candidate of the change, and not its cause.
"""

# /// cases
# background = { duration_s = 3 }
# competing = { duration_s = 3 }
# entered = { duration_s = 3 }
# find = { duration_s = 3 }
# parent = { duration_s = 3 }
# patch = { duration_s = 3 }
# person = { duration_s = 3 }
# threadless = { duration_s = 3 }
# ///

import sys
import time

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame

PROMPT = "Use the regional rate"


def check_case(variant):
    checkout = Checkout("shop", {"tax.py": "RATE = 7\n", "src/fee.py": "FEE = 1\n"})
    edited = other = Checkout("refactor")
    checkout.enable_recording()
    checkout.run_shell("git worktree add -q ../refactor")
    session, other_session = Session(checkout), Session(other)
    if variant != "threadless" or IS_CONTROL:
        other_session.submit_prompt(PROMPT if variant == "competing" else "Earlier work")
    session.submit_prompt("Run the tests" if variant == "competing" else PROMPT)
    if variant != "early" or IS_CONTROL:
        checkout.run_json("status")

    def write_rate():
        time.sleep(0.05)  # Exceeds the granularity of modification times.
        edited.write_file("tax.py", "RATE = REGIONAL\n")

    test_input = {"command": "make test" if IS_CONTROL else "cd ../refactor && make test"}
    if variant == "patch":
        edited = checkout
        updates = [
            "*** Update File: ../refactor/src/fee.py\n@@\n-FEE = 1\n+FEE = 2\n",
            "*** Update File: tax.py\n@@\n-RATE = 7\n+RATE = REGIONAL\n",
        ]
        patch = "".join(reversed(updates) if IS_CONTROL else updates)
        session.run_call(
            "apply_patch",
            {"command": f"*** Begin Patch\n{patch}*** End Patch\n"},
            lambda: (write_rate(), other.write_file("src/fee.py", "FEE = 2\n")),
        )
    elif variant == "competing":
        session.run_call(
            "Bash",
            test_input,
            lambda: other_session.run_call("Bash", {"command": "python generate.py"}, write_rate),
        )
    elif variant == "person":
        session.run_call("Bash", test_input, write_rate)
    elif variant == "early":
        time.sleep(float(sys.argv[2]) if sys.argv[2:] and not IS_CONTROL else 0)
        session.run_edit(other.root / "tax.py", "7", "REGIONAL")
    elif variant == "entered":
        if not IS_CONTROL:
            session.run_call(
                "Bash",
                {"command": "cd ../refactor"},
                lambda: session.fields.update(cwd=str(other.root)),
            )
        session.run_edit(other.root / "tax.py", "7", "REGIONAL")
    elif IS_CONTROL or variant == "threadless":
        session.run_bash("cd ../refactor && sed -i s/7/REGIONAL/ tax.py")
    elif variant == "background":
        tool_input = {"command": "cd ../refactor && make rates", "run_in_background": True}
        call = {"tool_name": "Bash", "tool_use_id": "call", "tool_input": tool_input}
        session.send_hook("PreToolUse", **call)
        session.send_hook("PostToolUse", tool_response={"backgroundTaskId": "task"}, **call)
        write_rate()
    elif variant == "parent":
        session.run_bash("cd ../refactor/src && sed -i s/7/REGIONAL/ ../tax.py")
    else:
        session.run_bash("find ../refactor -name tax.py -exec sed -i s/7/REGIONAL/ {} +")
    session.end_turn()
    if variant == "early":
        time.sleep(4)  # The watcher records the call, not `cdg blame`.
    if variant == "threadless":
        Session(other).submit_prompt("Review the change")
    blame = edited.blame_text("tax.py", "REGIONAL")
    if variant in ("person", "background") and not IS_CONTROL:
        prompts = [candidate["prompt"]["text"] for candidate in blame["candidates"]]
        actual = (blame["author"], blame["certainty"], prompts)
        return actual == ("unknown", "unknown", [PROMPT]), "the call as the candidate", actual
    if variant == "person":
        return blame["author"] == "joelle", "author joelle", summarize_blame(blame)
    return has_prompt(blame, PROMPT), f"the prompt {PROMPT!r}", summarize_blame(blame)


run_check(check_case, sys.argv[1])
