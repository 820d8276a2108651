"""A checkout owns the branch that `cdg resume` has created for it, so git does not detach it.

The agent in the resumed checkout edits, runs `git stash` and `git stash pop`, and edits again. The
first author then merges the branch that `cdg resume` has printed. --control omits the stash.
"""

# /// cases
# default = { duration_s = 3, failure = 'got \(.continued-' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, clone_repository, create_repository, start_cluster


def compute_results():
    start_cluster()
    author = create_repository("author")
    successor = clone_repository(author, "successor")
    author.run_shell(f"cdg init --thread {THREAD}")
    author.send_hook("UserPromptSubmit", prompt="Start the task")
    author.run_edit_call("app.py", "compute(3)", "compute(333)")
    author.run_shell("cdg sync")

    successor.session, successor.variables = "session-2", {"CDG_AUTHOR": "successor"}
    successor.run_shell(f"cdg resume {THREAD} . -b continued")
    successor.send_hook("UserPromptSubmit", prompt="Finish the task")
    successor.run_edit_call("app.py", "compute(12)", "compute(1212)")
    if not IS_CONTROL:
        successor.run_shell_call("git stash -q")
        successor.run_shell_call("git stash pop -q")
    successor.run_edit_call("app.py", "compute(25)", "compute(2525)")
    successor.send_hook("Stop")
    print(successor.run_shell("cdg sync; cdg status").stdout)

    result = author.run_shell("cdg sync; cdg merge continued")
    print(result.stdout, result.stderr)
    merged_values = [value for value in ("1212", "2525") if value in author.read_file("app.py")]
    branch = successor.read_json("cdg status")["branch"]
    return ("continued", ["1212", "2525"]), (branch, merged_values)


run_comparison(compute_results)
