"""A copied checkout renames a file and reuses its path. A teammate's deletion must follow the file.

--control scans the copy once before the rename.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import Directory, create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    guest.run_shell("cp -a . ../copy")
    copy = Directory("copy")
    if IS_CONTROL:
        sync_directories(copy)
    owner.replace_text("app.py", "value_7 = compute(7)\n", "")
    sync_directories(owner)
    copy.run_shell("mv app.py moved.py; echo 'import moved' > app.py; cdg sync; cdg resolve .")
    sync_directories(copy, owner)
    return 0, owner.read_file("moved.py").count("value_7 ")


run_comparison(compute_results)
