"""`cdg diff` in a checkout must cover the whole thread after `git switch -c`."""

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository


def check_diff_paths():
    checkout = create_repository("checkout", {"README.md": "Instal the package.\n"})
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Fix the rate and the README")
    checkout.run_edit_call("app.py", "compute(5)", "fixed_rate(5)")
    checkout.run_shell_call("git status" if IS_CONTROL else "git switch -qc fix-rate")
    checkout.run_edit_call("README.md", "Instal ", "Install ")
    paths = [file["path"] for file in checkout.read_json("cdg diff")["files"]]
    return paths == ["README.md", "app.py"], ["README.md", "app.py"], paths


run_check(check_diff_paths)
