"""A fork's removal of a file must be merged, or be a conflict, after the parent stashed and
restored that file.
"""

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_fork, create_repository


def check_merged_removal():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.write_file(
        "debug_endpoint.py", "def dump_all_users():\n    return database.select_all('users')\n"
    )
    fork = create_fork(checkout, "cleanup")
    fork.run_shell("rm debug_endpoint.py")
    fork.replace_text("app.py", "compute(5)", "compute(6)")
    if not IS_CONTROL:
        # `cdg status` stands for the scan of a watcher or a hook.
        checkout.run_shell("git stash -uq; cdg status; git stash pop -q")
    merge = checkout.read_json("cdg merge cleanup")
    exists = checkout.read_file("debug_endpoint.py") is not None
    is_correct = not exists or bool(merge["conflicts"])
    return (
        is_correct,
        "debug_endpoint.py is removed, or a conflict",
        f"exists={exists}, conflicts={merge['conflicts']}",
    )


run_check(check_merged_removal)
