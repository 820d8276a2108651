"""`cdg login` saves its token.

The power fails after `cdg login` has exited with status 0. With --control, all writes are
flushed before that.
"""

# /// cases
# default = { duration_s = 1, needs = ["loop devices"] }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import Directory, start_cluster
from support.disks import Disk


def check_promise():
    start_cluster()
    disk, home = Disk(), Directory("home")
    variables = f"HOME={disk.root} XDG_CONFIG_HOME={disk.root}/.config"
    home.run_shell(f"{variables} cdg login")
    if IS_CONTROL:
        disk.flush_writes()
    disk.simulate_power_loss()
    result = home.run_shell(f"env -u CDG_SERVER -u CDG_TOKEN {variables} cdg threads", check=False)
    return (
        result.returncode == 0,
        "`cdg threads` uses the saved login",
        result.stderr.strip() or "that",
    )


run_check(check_promise)
