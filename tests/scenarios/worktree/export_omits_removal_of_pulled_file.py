"""An export must remove a file that entered the thread after its import, and that the thread
then removed or moved.
"""

import sys

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, clone_repository, create_repository

VARIANT = sys.argv[1]


def check_export():
    upstream = create_repository("upstream")
    checkout = clone_repository(upstream, "checkout")
    upstream.run_shell("seq -f 'HELPER_%g = 0' 9 > helper.py; git add -A; git commit -qm helper")
    commands = [f"cdg init --thread {THREAD}", "git pull -q"]
    checkout.run_shell(";".join(commands[::-1] if IS_CONTROL else commands))
    checkout.send_hook("UserPromptSubmit", prompt="Replace the helper")
    checkout.run_shell_call(
        {"remove": "git rm -q helper.py", "move": "git mv helper.py tools.py"}[VARIANT]
    )
    checkout.run_edit_call("app.py", "compute(3)", "compute(300)")
    checkout.run_shell("cdg export git -b exported")
    expected, actual = (
        checkout.run_shell(command).stdout.split()
        for command in ("git ls-files", "git ls-tree --name-only exported")
    )
    return actual == expected, expected, actual


run_check(check_export)
