"""Reverting a prompt that only added and committed a file must keep an earlier prompt's edits.

The repository's `pre-commit` hook sets unstaged changes aside while it runs, as hook managers do:
it saves them as a patch, restores the files, and applies the patch afterwards. With `earlier`, the
earlier prompt is reverted instead, which must succeed. --control installs no hook.
"""

# /// cases
# default = { duration_s = 8, failure = 'got ..status.: 0, .has_discount.: False' }
# earlier = { duration_s = 8, failure = 'got ..status.: 1, .has_discount.: True' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, start_cluster

HOOK_TEXT = """#!/bin/sh
git diff --binary > .git/unstaged.patch
git checkout -q -- .
sleep 2
git apply .git/unstaged.patch
"""


def compute_results():
    start_cluster()
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.start_watcher()
    if not IS_CONTROL:
        checkout.write_file(".git/hooks/pre-commit", HOOK_TEXT)
        checkout.run_shell("chmod +x .git/hooks/pre-commit")
    checkout.send_hook("UserPromptSubmit", prompt="Add the discount")
    checkout.run_edit_call("app.py", "value_20 =", "discount = read_discount(order)\nvalue_20 =")
    checkout.send_hook("Stop")
    checkout.send_hook("UserPromptSubmit", prompt="Write and commit the notes")
    checkout.run_write_call("NOTES.md", "Run the tests with make.\n")
    checkout.run_shell_call("git add NOTES.md; git commit -qm notes")
    checkout.send_hook("Stop")
    assert checkout.read_json("cdg blame app.py:20:1")["messages"][-1]["text"] == "Add the discount"

    is_earlier = "earlier" in sys.argv
    prompt_id = checkout.find_message_id("Add the discount" if is_earlier else "commit the notes")
    result = checkout.run_cdg("revert", prompt_id, check=False)
    print(result.stdout, result.stderr)
    return {"status": 0, "has_discount": not is_earlier, "has_notes": is_earlier}, {
        "status": result.returncode,
        "has_discount": "discount" in checkout.read_file("app.py"),
        "has_notes": checkout.read_file("NOTES.md") is not None,
    }


run_comparison(compute_results)
