"""A shell call's change must keep its prompt although an unrelated process runs meanwhile.

One call appends to notes.txt in place, and runs a script. `cdg revert` must undo both changes.

find: the script removes a file while a `find -exec`, which removes nothing, runs.
watcher: the same, but the only other process is `cdg watch` in a fork that was just created.
git: the script runs `sed -i` while `git add` waits for the filter of another file, as with LFS.

--control omits the other process.
"""

# /// cases
# find = { duration_s = 3 }
# git = { duration_s = 3 }
# watcher = { duration_s = 10 }
# ///

import subprocess
import sys
import time

from support.case import IS_CONTROL, ROOT, require_trigger, run_comparison, wait_until
from support.directories import THREAD, create_fork, create_repository, start_cluster

WAIT_COMMAND = f"touch {ROOT}/started; until [ -e {ROOT}/finish ]; do sleep 0.1; done"
COMMANDS = {
    "find": ["find", ".", "-name", "notes.txt", "-exec", "sh", "-c", WAIT_COMMAND, ";"],
    "git": ["git", "-c", f"filter.slow.clean={WAIT_COMMAND}; cat", "add", "-f", "video.bin"],
}


def compute_results():
    start_cluster()
    mode, process = sys.argv[1], None
    files = {"old.py": "old = 1\n", "notes.txt": "notes\n", ".gitignore": "*.bin\n"}
    files[".gitattributes"] = "*.bin filter=slow\n"
    files["tidy.sh"] = "sed -i s/value_9/total/ app.py\n" if mode == "git" else "rm old.py\n"
    checkout = create_repository("checkout", files)
    checkout.write_file("video.bin", "video")
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    start_time = time.monotonic()
    if mode == "watcher":
        fork = create_fork(checkout, "fork")
        if not IS_CONTROL:
            fork.start_watcher()
    elif not IS_CONTROL:
        process = subprocess.Popen(COMMANDS[mode], cwd=checkout.root)
        assert wait_until((ROOT / "started").exists), f"{mode} did not start"
    command = "echo tidy >> notes.txt; sh tidy.sh"
    prompt = checkout.run_prompt("Tidy up", lambda: checkout.run_shell_call(command))
    require_trigger(mode != "watcher" or time.monotonic() < start_time + 4.5, "the fork is idle")
    checkout.run_prompt("Show the date", lambda: checkout.run_shell_call("date"))
    (ROOT / "finish").touch()
    if process:
        process.wait()
    checkout.run_shell(f"sleep {6 if mode == 'watcher' else 0}; cdg sync")
    result = checkout.run_cdg("revert", prompt, check=False)
    print(result.stdout, result.stderr)
    changes = checkout.run_shell("git status --short -- '*.py' '*.txt'").stdout.splitlines()
    return (0, []), (result.returncode, changes)


run_comparison(compute_results)
