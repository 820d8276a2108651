"""Two redactions of one UTF-8 file that is stored as a blob must erase only their texts.

The first text is not ASCII. The guest has recorded the file offline, and uploads it after that
redaction. The guest then appends a line. The file is a blob because it has over 32 MiB or, with
`armored`, a PGP header. With --control, the first text is ASCII.
"""

# /// cases
# default = { duration_s = 30 }
# armored = { duration_s = 8 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

NAME = "Ivan Petrovich" if IS_CONTROL else "Иван Петрович"
TOKEN = "Qm7xT2pLw9Rk4ZsB"
HEADER = "-----BEGIN PGP MESSAGE-----\n" if "armored" in sys.argv else "padding,row\n" * 2_900_000
ROWS = f"1,{NAME}\n2,{NAME}\n3,{NAME}\n4,order=1042,total=99.50,paid=yes,token={TOKEN},end\n"


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.write_file("notes.txt", f"{NAME}\n")
    sync_directories(owner, guest)
    guest.write_file("dump.csv", HEADER + ROWS)
    guest.run_cdg("status")
    owner.run_cdg("redact", "--text", NAME)
    sync_directories(guest, owner)
    owner.run_cdg("redact", "--text", TOKEN)
    sync_directories(guest, owner, guest)

    def read_row(directory):
        return directory.read_file("dump.csv")[len(HEADER) :].splitlines()[3:4]

    actual = {"owner": read_row(owner), "guest": read_row(guest)}
    guest.run_shell("echo 5,appended >> dump.csv; cdg sync")
    sync_directories(owner)
    actual["owner_after_append"] = read_row(owner)
    row = ROWS.replace(TOKEN, "*" * len(TOKEN)).splitlines()[3:4]
    return dict.fromkeys(actual, row), actual


run_comparison(compute_results)
