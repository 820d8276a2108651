"""A git command that writes no file must not move a guest off its branch.

An agent runs `git reset --soft HEAD~` and `sed -i`. cdg records that git restored the older
commit, which never happened; the guest leaves the branch and never gets the edit. --control
omits the reset.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.run_shell("echo 'committed = 1' >> app.py; git commit -qam work")
    sync_directories(owner, guest)
    owner.send_hook("UserPromptSubmit", prompt="Redo the commit")
    reset = "" if IS_CONTROL else "git reset -q --soft HEAD~; "
    owner.run_shell_call(reset + "sed -i s/value_9/ninth/ app.py")
    sync_directories(owner, guest)
    branch = guest.read_json("cdg status")["branch"]
    return ("main", 1), (branch, guest.read_file("app.py").count("ninth"))


run_comparison(compute_results)
