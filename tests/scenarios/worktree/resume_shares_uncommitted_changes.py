"""`cdg resume` in a clone with uncommitted changes must not change the first author's files.

The clone has an edited line and a removed file. With --control, it makes both changes after
`cdg resume`.
"""

# /// cases
# default = { duration_s = 3, failure = 'got \(None, .value_20 = debug' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, clone_repository, create_repository, start_cluster

CHANGE_COMMAND = "rm billing.py; sed -i 's/compute(20)/debug(20)/' app.py"


def compute_results():
    start_cluster()
    author = create_repository("author", {"billing.py": "total = 1\n"})
    successor = clone_repository(author, "successor")
    author.run_shell(f"cdg init --thread {THREAD}")
    author.send_hook("UserPromptSubmit", prompt="Start the task")
    author.run_edit_call("app.py", "compute(3)", "compute(333)")
    author.run_shell("cdg sync")

    commands = [CHANGE_COMMAND, f"cdg resume {THREAD} ."]
    print(successor.run_shell("; ".join(reversed(commands) if IS_CONTROL else commands)).stdout)
    successor.run_shell("cdg sync")
    author.run_shell("cdg sync")
    return ("total = 1\n", "value_20 = compute(20)"), (
        author.read_file("billing.py"),
        author.read_file("app.py").splitlines()[19],
    )


run_comparison(compute_results)
