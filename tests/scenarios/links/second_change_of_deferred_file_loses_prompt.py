"""A prompt keeps its changes of a file that two of its calls change while the first is deferred.

rename: beside `find -exec`, `mv` renames a file, and an `Edit` call then changes it.
twice: beside a `git add` that waits for a filter, two scripts run `sed -i` on one file.
`cdg revert` must undo the whole prompt. --control omits the other process.
"""

# /// cases
# rename = { duration_s = 2, failure = 'got .0, .... main.py...$' }
# twice = { duration_s = 2, failure = 'got .0, .. M app.py...$' }
# ///

import subprocess
import sys

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import THREAD, create_repository

WAIT_COMMAND = f"touch {ROOT}/started; until [ -e {ROOT}/finish ]; do sleep 0.1; done"
COMMANDS = {
    "rename": ["find", ".", "-name", "notes.txt", "-exec", "sh", "-c", WAIT_COMMAND, ";"],
    "twice": ["git", "-c", f"filter.slow.clean={WAIT_COMMAND}; cat", "add", "-f", "video.bin"],
}


def compute_results():
    files = {"notes.txt": "draft\n", ".gitignore": "*.bin\n"}
    files |= {
        "fix.sh": "sed -i s/value_9/a/ app.py\n",
        "format.sh": "sed -i s/value_20/b/ app.py\n",
    }
    files[".gitattributes"] = "*.bin filter=slow\n"
    checkout, mode, process = create_repository("checkout", files), sys.argv[1], None
    checkout.write_file("video.bin", "video")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    if not IS_CONTROL:
        process = subprocess.Popen(COMMANDS[mode], cwd=checkout.root)
        assert wait_until((ROOT / "started").exists), "the other process did not start"

    def run_calls():
        checkout.run_edit_call("notes.txt", "draft", "tidy")
        if mode == "rename":
            checkout.run_shell_call("mv app.py main.py")
            checkout.run_edit_call("main.py", "compute(5)", "inlined(5)")
        else:
            checkout.run_shell_call("sh fix.sh")
            checkout.run_shell_call("sh format.sh")

    prompt = checkout.run_prompt("Tidy up", run_calls)
    (ROOT / "finish").touch()
    if process:
        process.wait()
    result = checkout.run_cdg("revert", prompt, check=False)
    print(result.stdout, result.stderr)
    changes = checkout.run_shell("git status --short -- '*.py' '*.txt'").stdout.splitlines()
    return (0, []), (result.returncode, changes)


run_comparison(compute_results)
