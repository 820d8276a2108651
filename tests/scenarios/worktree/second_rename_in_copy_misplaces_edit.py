"""A teammate's edit follows a copy's rename whose old path is reused, also beside a second rename.

--control omits the second rename.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import Directory, create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts({"notes.txt": "A file that is unrelated to app.py\n"})
    sync_directories(owner, guest)
    guest.run_shell("cp -a . ../copy")
    copy = Directory("copy")
    copy.run_shell("mv app.py moved.py; echo 'import moved' > app.py")
    if not IS_CONTROL:
        copy.run_shell("mv notes.txt renamed.txt")
    owner.run_shell("sed -i '5a marker' app.py")
    sync_directories(owner, copy)
    copy.run_shell("cdg resolve .")
    sync_directories(copy, owner)
    return ["moved.py"], owner.run_shell("grep -l marker *.py").stdout.split()


run_comparison(compute_results)
