"""`cdg resume` must start from the author's branch, not from a hold that the author has dropped.

The last edit of the latest prompt deletes a merged line with `sed`, which is held. The author drops
the hold, and edits another line. A teammate resumes the thread and edits, and the author merges
that branch. With --control, a later prompt makes the author's last edit.
"""

# /// cases
# default.duration_s = 3
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    clone_repository,
    create_fork,
    create_repository,
    start_cluster,
)


def compute_results():
    start_cluster()
    author = create_repository("author")
    successor = clone_repository(author, "successor")
    author.run_shell(f"cdg init --thread {THREAD}")
    create_fork(author, "fork").run_edit_call("app.py", "value_9 =", "check_access()\nvalue_9 =")
    author.run_shell("cdg merge fork")
    author.send_hook("UserPromptSubmit", prompt="Make the test pass")
    author.run_shell_call("sed -i '/check_access/d' app.py")
    author.send_hook("Stop")
    author.run_shell("cdg resolve app.py --source HEAD")
    if IS_CONTROL:
        author.send_hook("UserPromptSubmit", prompt="Change value 20")
        author.run_edit_call("app.py", "compute(20)", "compute(2020)")
    else:
        author.replace_text("app.py", "compute(20)", "compute(2020)")
    author.run_shell("cdg sync")
    author_text = author.read_file("app.py")
    assert "check_access" in author_text

    print(successor.run_shell(f"cdg resume {THREAD} . -b continued").stdout)
    has_author_text = successor.read_file("app.py") == author_text
    successor.run_shell("echo 'finish()' >> app.py; cdg sync")
    print(author.run_shell("cdg sync; cdg merge continued").stdout)
    return {"resumed_author_text": True, "author_keeps_line": True}, {
        "resumed_author_text": has_author_text,
        "author_keeps_line": "check_access" in author.read_file("app.py"),
    }


run_comparison(compute_results)
