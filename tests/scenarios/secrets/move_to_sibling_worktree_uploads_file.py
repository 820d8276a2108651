"""An older untracked file must stay local when it moves into a worktree beside the checkout.

An agent's edit has given that worktree a thread. --control moves the file within the checkout.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    Directory,
    create_repository,
    read_cluster_files,
    start_cluster,
)


def compute_results():
    cluster, owner, sibling = start_cluster(), create_repository("owner"), Directory("sibling")
    owner.write_file("notes/keys.txt", f"the private notes of the user, with the key {SECRET}\n")
    owner.run_shell("cdg enable --project shop; git worktree add -q ../sibling")
    owner.send_hook("UserPromptSubmit", prompt="Rename the function")
    owner.run_edit_call(sibling.root / "app.py", "compute", "calculate")
    owner.send_hook("Stop")
    owner.run_shell(f"cdg sync; mv notes/keys.txt {'.' if IS_CONTROL else sibling.root}; cdg sync")
    paths = []
    for directory in (owner, sibling):
        if directory.run_shell("cdg sync", check=False).returncode == 0:
            status = directory.read_json("cdg status")
            files = read_cluster_files(cluster, status["thread"], status["branch"])
            paths += [path for path, text in files.items() if SECRET in text]
    return [], paths


run_comparison(compute_results)
