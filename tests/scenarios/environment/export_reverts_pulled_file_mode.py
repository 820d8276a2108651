"""With core.fileMode=false, an export removes the executable bit of a pulled file. The argument
`symlinks` does the same to a symlink.
"""

import sys

from support.case import IS_CONTROL, run_check
from support.directories import clone_repository, create_old_repository


def export_after_pull():
    source = create_old_repository("source")
    checkout = clone_repository(source, "checkout")
    checkout.run_shell(
        f"git config core.{'symlinks' if 'symlinks' in sys.argv else 'fileMode'} {IS_CONTROL}; "
        "cdg init --thread shop/task"
    )
    source.run_shell(
        "echo true > deploy.sh; chmod +x deploy.sh; ln -s app.py main.py; git add -A; git "
        "commit -qm teammate"
    )
    checkout.run_shell("git pull -q; echo 'total = 1' >> app.py; cdg export git -b exported")
    changes = checkout.run_shell("git diff --summary main exported").stdout.strip()
    return changes == "", "no change of mode", repr(changes)


run_check(export_after_pull)
