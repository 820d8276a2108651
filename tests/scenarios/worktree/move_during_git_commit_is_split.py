"""A teammate's edit must follow a move that was made while `git commit -a` waited for its
message.
"""

# /// cases
# default = { duration_s = 1 }
# ///

import os
import subprocess

from support.case import IS_CONTROL, ROOT, run_check, wait_until
from support.directories import create_shared_checkouts, sync_directories


def check_move():
    owner, guest = create_shared_checkouts({"README": "shop\n"})
    owner.run_shell("echo more >> README; cdg sync")
    editor = f"touch {ROOT}/editing; until [ -e {ROOT}/saved ]; do sleep 0.1; done; echo message >"
    commit = subprocess.Popen(
        ["git", "commit", "-qa"], cwd=owner.root, env=os.environ | {"GIT_EDITOR": editor}
    )

    def finish_commit():
        (ROOT / "saved").touch()
        assert commit.wait(30) == 0

    assert wait_until((ROOT / "editing").exists)
    if IS_CONTROL:
        finish_commit()
    owner.send_hook("UserPromptSubmit", prompt="Rename app.py")
    owner.run_shell_call("mv app.py core.py")
    finish_commit()
    guest.replace_text("app.py", "compute(3)", "compute(TEAMMATE)")
    sync_directories(owner, guest, owner)
    actual = {
        path: "TEAMMATE" in owner.read_file(path)
        for path in owner.run_shell("ls *.py").stdout.split()
    }
    return actual == {"core.py": True}, "only core.py, with the teammate's edit", actual


run_check(check_move)
