"""An untracked file that predates the thread, or `cdg enable`, must stay local.

The argument selects a trigger that its fix does not cover. --control omits the trigger's last part.
"""

# /// cases
# fork = { duration_s = 2 }
# nested = { duration_s = 2 }
# renames = { duration_s = 2 }
# worktree = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    create_repository,
    create_subagent_worktree,
    read_cluster_files,
    start_cluster,
)


def compute_results(variant):
    cluster, owner, branch = start_cluster(), create_repository("owner"), "main"
    owner.write_file("notes/a.txt", f"the private notes of the user, with the key {SECRET}\n")
    if variant == "nested":
        owner.run_shell("git init -q notes")
    owner.run_shell(f"cdg init --thread {THREAD}")
    if variant == "nested":
        move = "true" if IS_CONTROL else "mv notes archive"
        owner.run_shell(f"{move}; cdg sync; rm -rf */.git")
    elif variant == "renames":
        move = "true" if IS_CONTROL else "mv app.py main.py"
        owner.run_shell(f"mv notes/a.txt notes/a.md; sed -i s/the/The/ notes/a.md; {move}")
    elif variant == "fork":
        owner.run_shell("cdg fork ../analysis; cdg disable")
        owner.write_file("b.txt" if IS_CONTROL else "../analysis/b.txt", SECRET)
        owner.run_shell("cdg enable --project shop")
        branch = "main" if IS_CONTROL else "analysis"
    else:
        worktree = create_subagent_worktree(owner, "analysis")
        worktree.send_hook("UserPromptSubmit", prompt="Analyze the notes")
        worktree.run_shell_call("true")
        owner.run_shell(f"mv notes/a.txt {'.' if IS_CONTROL else worktree.root}")
        worktree.run_shell("cdg sync")
        branch = "main" if IS_CONTROL else worktree.read_json("cdg status")["branch"]
    owner.run_shell("cdg sync")
    files = read_cluster_files(cluster, branch=branch)
    return [], [path for path, text in files.items() if SECRET in text]


run_comparison(compute_results, sys.argv[1])
