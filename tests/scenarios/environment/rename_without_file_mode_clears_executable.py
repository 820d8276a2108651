"""With core.fileMode=false, `git mv` of a script removes its executable bit in the other
checkouts. Git keeps it.
"""

from support.case import IS_CONTROL, run_check
from support.directories import clone_repository, create_old_repository, start_cluster


def rename_script():
    start_cluster()
    owner = create_old_repository("owner", {"run.sh": "echo starting the shop\n"})
    owner.run_shell("chmod +x run.sh; git commit -qam mode; cdg init --thread shop/task; cdg sync")
    guest = clone_repository(owner, "guest")
    guest.run_shell(f"git config core.fileMode {IS_CONTROL}; cdg clone shop/task .")
    guest.run_shell(
        "git mv run.sh start.sh; git ls-files --stage start.sh | grep ^100755; cdg sync"
    )
    mode = owner.run_shell("cdg sync > /dev/null; stat -c %A start.sh").stdout.strip()
    return "x" in mode, "the owner's start.sh is executable", mode


run_check(rename_script)
