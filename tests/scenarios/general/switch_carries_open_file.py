"""`cdg switch` writes the files of the new branch, and the old branch keeps its edits.

A process has a file open for writing during the switch, and appends a line afterwards. --control
closes the file before the switch.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg fork ../experiment; cdg switch experiment")
    checkout.replace_text("app.py", "compute(3)", "experiment(3)")
    checkout.run_shell("cdg sync")
    with open(checkout.root / "app.py", "a") as file:
        if IS_CONTROL:
            file.close()
        if checkout.run_shell("cdg switch main", check=False).returncode == 0 and not IS_CONTROL:
            file.write("late = 1\n")
    checkout.run_shell("cdg sync; cdg switch main; cdg sync", check=False)
    files = read_cluster_files(cluster)
    return {"app.py": "main"}, {
        path: "experiment" if "experiment" in text else "main" for path, text in files.items()
    }


run_comparison(compute_results)
