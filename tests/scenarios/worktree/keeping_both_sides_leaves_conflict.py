"""Deleting the markers of a conflict, and keeping both sides, must clear the conflict."""

from support.case import IS_CONTROL, run_check
from support.directories import SOURCE_TEXT, THREAD, create_fork, create_repository


def check_resolution():
    parent = create_repository("parent")
    parent.run_shell(f"cdg init --thread {THREAD}")
    create_fork(parent, "task").write_file("app.py", SOURCE_TEXT + "FORK = 1\n")
    parent.write_file("app.py", SOURCE_TEXT + "PARENT = 1\n")
    assert parent.run_shell(
        "cdg merge task --markers", check=False
    ).returncode == 1 and "<<<<<<<" in parent.read_file("app.py")
    added_lines = parent.run_shell("cdg show HEAD:app.py").stdout.splitlines(True)[-2:]
    parent.write_file(
        "app.py", SOURCE_TEXT + "".join(added_lines[::-1] if IS_CONTROL else added_lines)
    )
    conflict_count = len(parent.read_json("cdg conflicts")["conflicts"])
    return conflict_count == 0, "0 conflicts", conflict_count


run_check(check_resolution)
