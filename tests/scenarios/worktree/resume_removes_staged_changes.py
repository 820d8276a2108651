"""`cdg resume` in a clone must keep its staged changes on disk, and away from the first author.

With --control, the changes are staged after `cdg resume`.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, clone_repository, create_repository, start_cluster

CHANGE_COMMAND = (
    "git mv billing.py invoices.py; echo 'new = 1' > new.py; chmod +x run.sh; "
    "sed -i 's/compute(20)/debug(20)/' app.py; git add new.py run.sh app.py"
)
LIST_COMMAND = "ls *.py; find . -name run.sh -executable; grep -o 'debug(20)\\|333' app.py"


def compute_results():
    start_cluster()
    author = create_repository("author", {"billing.py": "total = 1\n", "run.sh": "true\n"})
    successor = clone_repository(author, "successor")
    author.run_shell(f"cdg init --thread {THREAD}")
    author.send_hook("UserPromptSubmit", prompt="Start the task")
    author.run_edit_call("app.py", "compute(3)", "compute(333)")
    author.run_shell("cdg sync")

    commands = [CHANGE_COMMAND, f"cdg resume {THREAD} . -b continued"]
    print(successor.run_shell("; ".join(reversed(commands) if IS_CONTROL else commands)).stdout)
    print(successor.run_shell("cdg sync; cdg status").stdout)
    author.run_shell("cdg sync")
    expected = [
        ["app.py", "billing.py", "333"],
        ["app.py", "invoices.py", "new.py", "./run.sh", "333", "debug(20)"],
        "continued",
    ]
    return expected, [
        author.run_shell(LIST_COMMAND).stdout.split(),
        successor.run_shell(LIST_COMMAND).stdout.split(),
        successor.read_json("cdg status")["branch"],
    ]


run_comparison(compute_results)
