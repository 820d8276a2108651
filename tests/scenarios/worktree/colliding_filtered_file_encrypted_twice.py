"""Both sides of a path collision of filtered files must stay readable."""

from support.case import IS_CONTROL, ROOT, run_check
from support.directories import THREAD, create_fork, create_repository


def check_collision():
    parent = create_repository(
        "parent", {".gitattributes": f"*.secret{'*' * IS_CONTROL} filter=git-crypt\n"}
    )
    parent.run_shell(f"git-crypt init; cdg init --thread {THREAD}")
    fork = create_fork(parent, "task")
    parent.write_file("database.secret", "parent\n")
    fork.write_file("database.secret", "fork\n")
    assert "path collision" in parent.run_shell("cdg merge task", check=False).stdout
    parent.run_shell(
        "mv database.secret~* database.secret; cdg status; git add -A; git commit -qm "
        "resolution; cdg fork ../result"
    )
    content = (ROOT / "result/database.secret").read_bytes()
    return content in (b"parent\n", b"fork\n"), "the chosen side's text", content[:10]


run_check(check_collision)
