"""A fork has a file once, although a checkout and its copy have both recorded that file.

A sync in another directory of the repository downloads the copy's recording, so the checkout's head
has both before the checkout has united them. --control syncs the checkout before it forks.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import Directory, create_fork, create_shared_checkouts, sync_directories

FIRST_LINE, LAST_LINE = "person_wrote this_first_line\n", "agent_appended another_line\n"


def read_notes(directory):
    return {path.name: path.read_text() for path in directory.root.glob("notes.txt*")}


def compute_results():
    owner, guest = create_shared_checkouts()
    guest.write_file("notes.txt", FIRST_LINE)
    guest.run_edit_call("notes.txt", FIRST_LINE, FIRST_LINE + LAST_LINE)
    guest.run_shell("cp -a . ../copy")
    sync_directories(Directory("copy"), owner)
    sync_directories(create_fork(guest, "side"))
    if IS_CONTROL:
        sync_directories(guest)
    fork = create_fork(guest, "fork")
    forked_notes = read_notes(fork)
    fork.run_edit_call("notes.txt", LAST_LINE, LAST_LINE + "forked\n")
    guest.run_shell("cdg merge fork", check=False)
    sync_directories(guest, owner)
    text = FIRST_LINE + LAST_LINE
    expected = [{"notes.txt": text}, *[{"notes.txt": text + "forked\n"}] * 2]
    return expected, [forked_notes, read_notes(guest), read_notes(owner)]


run_comparison(compute_results)
