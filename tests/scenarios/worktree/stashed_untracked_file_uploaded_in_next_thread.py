"""An untracked file that predates every thread must stay local, also if it was stashed when a
thread began.
"""

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, Directory, create_repository, start_cluster


def check_untracked_file():
    start_cluster()
    checkout = create_repository("checkout")
    checkout.write_file("notes.txt", "PRIVATE_SALARY_TABLE\n")
    checkout.run_shell("cdg init --thread shop/first; git stash -uq")
    commands = [f"cdg init --thread {THREAD}", "git stash pop -q"]
    checkout.run_shell(";".join(commands[::-1] if IS_CONTROL else commands))
    checkout.run_shell(f"cdg sync; cdg clone {THREAD} ../clone")
    text = Directory("clone").read_file("notes.txt")
    return text is None, "the clone has no notes.txt", f"its content is {text!r}"


run_check(check_untracked_file)
