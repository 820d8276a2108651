"""Each deferred change must get its own cause, and no other.

A `find -exec` runs throughout. Two prompts each remove a file by a script, and a person removes a
third between them. `cdg revert` must refuse while `find` runs, and then undo only the first
prompt's removal. --control omits `find`.
"""

# /// cases
# default = { duration_s = 9 }
# ///

import subprocess

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import THREAD, create_repository


def compute_results():
    files = {f"{name}.py": f"{name} = 1\n" for name in ("first", "manual", "second")}
    files |= {"a.sh": "rm first.py\n", "b.sh": "rm second.py\n"}
    checkout, process = create_repository("checkout", files), None
    checkout.run_shell(f"cdg init --thread {THREAD}")
    if not IS_CONTROL:
        command = f"touch {ROOT}/started; until [ -e {ROOT}/finish ]; do sleep 0.1; done"
        arguments = ["find", ".", "-name", "app.py", "-exec", "sh", "-c", command, ";"]
        process = subprocess.Popen(arguments, cwd=checkout.root)
        assert wait_until((ROOT / "started").exists), "`find` did not start"
    prompt = checkout.run_prompt("Tidy up", lambda: checkout.run_shell_call("sh a.sh"))
    checkout.run_shell("rm manual.py")
    checkout.run_prompt("Tidy more", lambda: checkout.run_shell_call("sh b.sh"))
    if process:
        result = checkout.run_cdg("revert", prompt, check=False)
        assert result.returncode == 1 and "first.py" in result.stderr, result
        (ROOT / "finish").touch()
        process.wait()
    checkout.run_cdg("revert", prompt)
    changes = checkout.run_shell("git status --short").stdout.splitlines()
    return [" D manual.py", " D second.py"], changes


run_comparison(compute_results)
