"""Restoring a file's old path must not remove its new path, which the command does not name."""

from support.case import IS_CONTROL, run_check
from support.directories import SOURCE_TEXT, THREAD, create_repository


def check_unnamed_path():
    checkout = create_repository("checkout")
    version = ",".join(checkout.read_json(f"cdg init --thread {THREAD}")["version"])
    checkout.run_shell(
        "cp app.py core.py; cdg status; rm app.py; cdg status"
        if IS_CONTROL
        else "git mv app.py core.py; cdg status"
    )
    checkout.write_file("core.py", SOURCE_TEXT + "UNCOMMITTED_WORK = True\n")
    restore = checkout.run_shell(f"cdg restore --source {version} app.py", check=False)
    paths = checkout.run_shell("grep -l UNCOMMITTED_WORK *.py", check=False).stdout.split()
    return (
        paths == ["core.py"],
        "core.py keeps its edit",
        f"files with the edit: {paths}, output {restore.stdout + restore.stderr!r}",
    )


run_check(check_unnamed_path)
