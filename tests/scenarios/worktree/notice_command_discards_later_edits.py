"""A notice of replaced content stays, and its command undoes only the save that it names.

By default, both directories then edit other lines. With `renamed`, the owner has renamed the file
concurrently. With `flooded`, 250 other notices follow. With `repeated`, a second save replaces the
same line. With `overwritten`, a save in place does, so the command changes nothing and fails.
--control makes no later change.
"""

# /// cases
# default = { duration_s = 3 }
# renamed = { duration_s = 3 }
# flooded = { duration_s = 5 }
# repeated = { duration_s = 3 }
# overwritten = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

TEXT = "".join(f"draft line {index}\n" for index in range(10))
CASE = "control" if IS_CONTROL else [*sys.argv[1:], "default"][0]


def list_notices(directory, path):
    notices = directory.read_json("cdg status")["replacements"]
    return [notice for notice in notices if notice["path"] == path]


def compute_results():
    owner, guest = create_shared_checkouts()
    path, expected_text = "draft.txt", TEXT
    guest.write_file(path, TEXT)
    if CASE == "flooded":
        guest.run_shell('for index in $(seq 250); do echo "some text $index" > file-$index; done')
    sync_directories(guest, owner)
    if CASE == "renamed":
        path = "renamed.txt"
        owner.run_shell(f"mv draft.txt {path}; cdg resolve draft.txt || true; cdg sync")
    guest.run_shell("sed -i 's/line 1/line one/' draft.txt")
    sync_directories(guest, owner)
    if CASE == "default":
        guest.write_file(path, guest.read_file(path) + "guest\n")
        owner.replace_text(path, "line 5\n", "line 5\nowner\n")
        expected_text = TEXT.replace("line 5\n", "line 5\nowner\n") + "guest\n"
    elif CASE == "flooded":
        guest.run_shell("sed -i s/some/other/ file-*")
    elif CASE == "repeated":
        guest.run_shell("sed -i 's/line one/line first/' draft.txt")
    elif CASE == "overwritten":
        guest.replace_text(path, "line one", "line first")
        expected_text = guest.read_file(path)
    sync_directories(guest, owner)
    commands = [notice["revert_command"] for notice in list_notices(owner, path)]
    statuses = [owner.run_shell(command, check=False).returncode for command in commands]
    sync_directories(owner, guest)
    expected_statuses = {"repeated": [0, 0], "overwritten": [1]}.get(CASE, [0])
    return (expected_statuses, expected_text, sum(expected_statuses)), (
        statuses,
        guest.read_file(path),
        len(list_notices(owner, path)),
    )


run_comparison(compute_results)
