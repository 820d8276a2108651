"""With init.templateDir, a clone has no .git/info/exclude. A guest's `git clean` then deletes
the owner's new file.

The argument `person` runs `git clean` outside an agent's call.
"""

# /// cases
# default = { duration_s = 2 }
# person = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_check
from support.directories import clone_repository, create_old_repository, start_cluster


def clean_guest():
    start_cluster()
    owner = create_old_repository("owner")
    (ROOT / "template/hooks").mkdir(parents=True)
    if not IS_CONTROL:
        owner.run_shell(f"git config --global init.templateDir {ROOT}/template")
    guest = clone_repository(owner, "guest")
    owner.run_shell("cdg init --thread shop/task; echo 'DISCOUNT = 5' > discount.py; cdg sync")
    guest.run_shell("cdg clone shop/task .; cdg sync; test -f discount.py; sleep 1")
    if "person" in sys.argv:
        guest.run_shell("git clean -fd")
    else:
        guest.send_hook("UserPromptSubmit", prompt="Remove the untracked files")
        guest.run_shell_call("git clean -fd")
    guest.run_shell("cdg sync")
    owner.run_shell("cdg sync")
    text = owner.read_file("discount.py")
    return text == "DISCOUNT = 5\n", "the owner keeps discount.py", f"its content is {text!r}"


run_check(clean_guest)
