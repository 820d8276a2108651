"""After the merge of a worktree of an older commit, later operations on the newer commit's text
fail.

Argument: `deletion` (default; a later worktree's deletions are not merged) or `blame` (the text
loses its prompt in the earlier thread). The control creates the first worktree at HEAD.
"""

# /// cases
# blame = { duration_s = 3 }
# deletion = { duration_s = 3 }
# ///

import sys
import time

from support.case import IS_CONTROL, run_comparison
from support.directories import create_old_repository, create_subagent_worktree

LINE = "discount = calculate_discount(order, customer_tier)\n"


def compute_results():
    owner = create_old_repository("owner", {"other.py": "first = 1\n"})
    owner.run_shell("cdg init --thread shop/first")
    owner.send_hook("UserPromptSubmit", prompt="Add the discount")
    owner.run_edit_call("app.py", "value_9 =", LINE + "value_9 =")
    owner.run_write_call("scratch.py", "debug_script()\n")
    owner.send_hook("Stop")
    owner.run_shell("git add -A; git commit -qm second; cdg init --thread shop/second")
    owner.send_hook("UserPromptSubmit", prompt="Clean up")
    worktree = create_subagent_worktree(owner, "fix", "HEAD" if IS_CONTROL else "HEAD~")
    time.sleep(0.2)
    worktree.run_edit_call("other.py", "first", "second")
    owner.run_shell("cdg merge fix")
    if "blame" in sys.argv:
        return "Add the discount", owner.read_json("cdg blame app.py:9:14")["messages"][-1]["text"]
    later = create_subagent_worktree(owner, "cleanup")
    time.sleep(0.2)
    later.run_edit_call("app.py", LINE, "")
    later.run_shell_call("rm scratch.py")
    owner.run_shell("cdg merge cleanup")
    return [
        {
            "has_line": LINE in directory.read_file("app.py"),
            "scratch.py": directory.read_file("scratch.py"),
        }
        for directory in (later, owner)
    ]


run_comparison(compute_results)
