"""A command must include a finished removal, or report that it omits it.

A `find -exec`, which removes nothing, runs in the checkout while old.py is removed.
export, fork: `cdg export git` or `cdg fork` follows. run: `cdg run` removes the file, and must
upload that or exit 1. --control omits `find`.
"""

# /// cases
# export = { duration_s = 8 }
# fork = { duration_s = 8 }
# run = { duration_s = 8 }
# ///

import subprocess
import sys

from support.case import IS_CONTROL, ROOT, run_check, wait_until
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster


def check_removal():
    cluster = start_cluster()
    checkout = create_repository("checkout", {"old.py": "old = 1\n"})
    checkout.run_shell(f"cdg init --thread {THREAD}; echo 'new = 1' >> app.py")
    prompt = checkout.run_prompt("Remove the module", lambda: None)
    if not IS_CONTROL:
        action = ["-exec", "sh", "-c", f"touch {ROOT}/started; sleep 100", ";"]
        subprocess.Popen(["find", ".", "-name", "app.py", *action], cwd=checkout.root)
        assert wait_until((ROOT / "started").exists), "`find` did not start"
    if "export" in sys.argv:
        result = checkout.run_shell("rm old.py; cdg export git --branch result", check=False)
        has_file = "old.py" in checkout.run_shell("git ls-tree result", check=False).stdout
    elif "fork" in sys.argv:
        result = checkout.run_shell("rm old.py; cdg fork ../fork", check=False)
        has_file = (ROOT / "fork/old.py").exists()
    else:
        result = checkout.run_cdg("run", "--cause", prompt, "--", "rm", "old.py", check=False)
        has_file = "old.py" in read_cluster_files(cluster)
    output = result.stdout + result.stderr
    return (
        not has_file or "old.py" in output,
        "the removal, or a message that names old.py",
        f"status {result.returncode}, old.py {'remains' if has_file else 'is removed'}, {output!r}",
    )


run_check(check_removal)
