"""A call whose deferred removal was undone must not get a person's later removal of that file.

A call removes old.py while an unrelated `find -exec` runs. The person restores the file, `find`
ends, and `cdg status` finds no change. The person then removes the file, and `cdg revert` of the
prompt must keep that removal. --control omits `find`.
"""

# /// cases
# default = { duration_s = 4, failure = 'expected None; got .old = 1' }
# ///

import subprocess

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import THREAD, create_repository

WAIT_COMMAND = f"touch {ROOT}/started; until [ -e {ROOT}/finish ]; do sleep 0.1; done"
FIND_COMMAND = ["find", ".", "-name", "notes.txt", "-exec", "sh", "-c", WAIT_COMMAND, ";"]


def compute_results():
    files = {"old.py": "old = 1\n", "notes.txt": "notes\n", "tidy.sh": "rm old.py\n"}
    checkout, process = create_repository("checkout", files), None
    checkout.run_shell(f"cdg init --thread {THREAD}")
    if not IS_CONTROL:
        process = subprocess.Popen(FIND_COMMAND, cwd=checkout.root)
        assert wait_until((ROOT / "started").exists), "find did not start"
    command = "echo tidy >> notes.txt; sh tidy.sh"
    prompt = checkout.run_prompt("Tidy up", lambda: checkout.run_shell_call(command))
    checkout.run_shell("git restore old.py")
    (ROOT / "finish").touch()
    if process:
        process.wait()
    checkout.run_shell("cdg status; sleep 3; cdg status")
    checkout.run_shell("rm old.py; cdg status")
    result = checkout.run_cdg("revert", prompt, check=False)
    print(result.stdout, result.stderr)
    return None, checkout.read_file("old.py")


run_comparison(compute_results)
