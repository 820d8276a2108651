"""A remote change replaces a file that another user owns and that is open for writing. Later
writes reach neither the disk nor the thread.
"""

# /// cases
# default = { duration_s = 12 }
# ///

import os

from support.case import CDG, IS_CONTROL, ROOT, run_check
from support.directories import Directory, clone_repository, create_old_repository, start_cluster

USER_ID, OTHER_USER_ID = 61234, 61235


def write_after_remote_change():
    start_cluster()
    owner = create_old_repository(
        "owner", {"results.csv": "name,total\nfirst,1\nsecond,2\nthird,3\n"}
    )
    clone_repository(owner, "guest")
    owner.run_shell("cdg init --thread shop/task; cdg sync")
    # The unprivileged user needs its own copy of the executable, because $CDG_BIN_DIR may be
    # private.
    owner.run_shell(
        f"chmod 755 ..; mkdir ../bin; cp {CDG} ../bin; chown -R {USER_ID}:{USER_ID} ../guest "
        "../bin; chmod 664 ../guest/results.csv"
    )
    os.environ["PATH"] = f"{ROOT}/bin:{os.environ['PATH']}"
    guest = Directory("guest", user=USER_ID, group=USER_ID)
    os.chown(guest.root / "results.csv", USER_ID if IS_CONTROL else OTHER_USER_ID, USER_ID)
    guest.run_shell("cdg clone shop/task .")
    with open(guest.root / "results.csv", "a") as output:
        owner.run_shell("sed -i s/total/amount/ results.csv; cdg sync")
        guest.run_shell("cdg sync; sleep 11; cdg sync")
        output.write("fourth,4\n")
    guest.run_shell("cdg sync; cdg sync")
    expected, actual = (
        "name,amount\nfirst,1\nsecond,2\nthird,3\nfourth,4\n",
        guest.read_file("results.csv"),
    )
    return actual == expected, repr(expected), repr(actual)


run_check(write_after_remote_change)
