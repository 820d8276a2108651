"""`cdg export git` must refuse, or name the file, if the exported version has an open conflict.

The checkout sets the rate to 8, and a fork sets it to 9, so the merged text has `89` or `98`.
--control resolves the conflict before the export.
"""

# /// cases
# default = { duration_s = 1, failure = 'got .RATE = (89|98).*exit status 0' }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import create_fork, create_repository


def check_case():
    owner = create_repository("owner", {"tax.py": "RATE = 7\n"})
    owner.run_shell("cdg init --thread shop/task")
    fork = create_fork(owner, "fork")
    owner.run_edit_call("tax.py", "7", "8")
    fork.run_edit_call("tax.py", "7", "9")
    assert owner.run_cdg("merge", "fork", check=False).returncode == 1, "the merge has no conflict"
    if IS_CONTROL:
        owner.run_cdg("resolve", "tax.py", "--source", "fork")
    result = owner.run_cdg("export", "git", "-b", "exported", check=False)
    committed_text = owner.run_shell("git show exported:tax.py", check=False).stdout
    output = result.stdout + result.stderr
    return (
        committed_text in ("RATE = 8\n", "RATE = 9\n") or "tax.py" in output,
        "the rate of one side, or a message that names tax.py",
        f"{committed_text!r}, exit status {result.returncode}, output {output!r}",
    )


run_check(check_case)
