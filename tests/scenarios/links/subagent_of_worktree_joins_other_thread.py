"""An isolated subagent of a conversation in a linked worktree is on that conversation's thread.

Claude Code creates its worktree in the main checkout. --control runs the conversation there.
With `initialized`, `cdg init` starts the threads.
"""

# /// cases
# default = { duration_s = 3 }
# initialized = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.conversations import Checkout, Session, has_prompt


def compute_results():
    main = Checkout("shop", {"tax.py": "RATE = 7\n"})
    if "initialized" in sys.argv:
        main.run_shell("cdg init --thread shop/main")
    else:
        main.enable_recording()
    earlier = Session(main)
    earlier.submit_prompt("Explain the tax")
    earlier.end_session()
    main.run_shell("git worktree add -q ../feature")
    checkout = main if IS_CONTROL else Checkout("feature")
    if "initialized" in sys.argv:
        checkout.run_shell("cdg init --thread shop/feature")
    checkout.variables["CLAUDE_PROJECT_DIR"] = str(checkout.root)
    session, nested = Session(checkout), Checkout("shop/.claude/worktrees/agent-a1")
    session.submit_prompt("Add the rates")

    def run_subagent():
        checkout.run_shell(f"git worktree add -q {nested.root}")
        subagent = Session(checkout)
        subagent.fields = session.fields | {
            "cwd": str(nested.root),
            "agent_id": "a1",
            "agent_type": "general-purpose",
        }
        subagent.send_hook("SubagentStart")
        subagent.run_write(nested.root / "rates.py", "RATES = [7]\n")
        subagent.send_hook("SubagentStop")

    session.run_call("Agent", {"prompt": "Write rates.py", "isolation": "worktree"}, run_subagent)
    checkout.run_shell("cdg merge agent-a1 || true")
    actual = {
        "is_merged": (checkout.root / "rates.py").exists(),
        "has_prompt": has_prompt(nested.blame_text("rates.py", "RATES"), "Add the rates"),
    }
    return dict.fromkeys(actual, True), actual


run_comparison(compute_results)
