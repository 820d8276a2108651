"""A comment follows its text when a merge moves that edit to a file that git has restored.

The owner renames `app.py` to `copy.py`, and restores `app.py` with git. A subagent's worktree edits
a line of `app.py` and comments on it. --control copies the file instead of renaming it.
`line`: the comment covers the whole edited line.
`renamed_again`: it covers the new word, and the owner renames the restored file before the merge.
"""

# /// cases
# line = { duration_s = 3, failure = 'got \(.copy.py' }
# renamed_again = { duration_s = 3, failure = 'got \(.copy.py' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, create_subagent_worktree


def compute_results(variant):
    owner = create_repository("owner", {".gitignore": ".claude\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.run_shell(f"{'cp' if IS_CONTROL else 'mv'} app.py copy.py; cdg status")
    owner.run_shell("git restore .; cdg status")
    worktree = create_subagent_worktree(owner, "task")
    worktree.run_shell_call("true")
    worktree.run_edit_call("app.py", "compute(5)", "corrected(5)")
    if variant == "line":
        worktree.run_shell("cdg comment app.py:5 -m Why")
        path, expected_text = "app.py", "value_5 = corrected(5)"
    else:
        worktree.run_shell("cdg comment app.py:5:11 --length 9 -m Why")
        path, expected_text = "main.py", "corrected"
        owner.run_shell(f"mv app.py {path}; cdg status")
    owner.run_shell("cdg merge task")
    assert "corrected(5)" in owner.read_file(path)
    [comment] = owner.run_json("comment")["comments"]
    text = owner.read_file(comment["path"])[comment["offset"] :][: comment["length"]]
    return (path, expected_text), (comment["path"], text)


run_comparison(compute_results, sys.argv[1])
