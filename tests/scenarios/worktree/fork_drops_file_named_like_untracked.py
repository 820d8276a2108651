"""A merge must bring a fork's new file, or name it, whatever the parent has at its path.

--control omits the parent's older untracked file.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository


def compute_results():
    parent = create_repository("parent")
    if not IS_CONTROL:
        parent.write_file("report.md", "old notes\n")
    parent.run_shell(f"cdg init --thread {THREAD}; rm -f report.md")
    fork = create_fork(parent, "fork")
    fork.send_hook("UserPromptSubmit", prompt="Write a report")
    fork.run_shell_call("echo 'the result' > report.md")
    result = parent.run_shell("cdg merge fork")
    is_named = "report.md" in result.stdout + result.stderr
    return True, is_named or parent.read_file("report.md") == "the result\n"


run_comparison(compute_results)
