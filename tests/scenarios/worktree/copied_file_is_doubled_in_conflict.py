"""A file that a checkout and its copy both record has its lines once, also beside a conflict.

A teammate replaces the first line of the copy's recording, and the original inserts a line before
its own. --control leaves the first line as it is.
"""

# /// cases
# default = { duration_s = 3, failure = 'got 2$' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import Directory, create_shared_checkouts, sync_directories

FIRST_LINE, LAST_LINE = "person_wrote this_first_line\n", "agent_appended another_line\n"


def compute_results():
    owner, guest = create_shared_checkouts()
    guest.write_file("notes.txt", FIRST_LINE)
    guest.run_edit_call("notes.txt", FIRST_LINE, FIRST_LINE + LAST_LINE)
    guest.run_shell("cp -a . ../copy")
    sync_directories(Directory("copy"), owner)
    if not IS_CONTROL:
        owner.run_edit_call("notes.txt", FIRST_LINE, "teammate_replaced it\n")
    guest.replace_text("notes.txt", FIRST_LINE, "inserted_before all\n" + FIRST_LINE)
    sync_directories(owner, guest)
    return 1, guest.read_file("notes.txt").count(LAST_LINE)


run_comparison(compute_results)
