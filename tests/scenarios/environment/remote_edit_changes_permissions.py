"""A remote edit of the content changes a file's group, and adds execute permission for the group
and others.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import clone_repository, create_old_repository, start_cluster

GROUP_ID = 61234


def receive_edits():
    start_cluster()
    owner = create_old_repository("owner", {"settings.ini": "port = 1\n", "deploy.sh": "true\n"})
    owner.run_shell(
        "chmod +x deploy.sh; git commit -qam mode; cdg init --thread shop/task; cdg sync"
    )
    guest = clone_repository(owner, "guest")
    guest.run_shell(
        "chmod 750 deploy.sh"
        if IS_CONTROL
        else f"chmod 744 deploy.sh; chgrp {GROUP_ID} settings.ini"
    )
    guest.run_shell("chmod 640 settings.ini; cdg clone shop/task .")

    def list_permissions():
        return guest.run_shell(
            "stat -c '%n mode=%a group=%g' deploy.sh settings.ini"
        ).stdout.splitlines()

    expected = list_permissions()
    owner.run_shell("echo 'debug = 0' >> settings.ini; echo date >> deploy.sh; cdg sync")
    guest.run_shell("cdg sync; grep -q debug settings.ini")
    return list_permissions() == expected, expected, list_permissions()


run_check(receive_edits)
