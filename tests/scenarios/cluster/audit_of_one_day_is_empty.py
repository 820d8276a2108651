"""`cdg audit --since DATE --until DATE` must list that day's events, or refuse the range.

--control passes the day's last second to `--until`.
"""

# /// cases
# default = { duration_s = 5, failure = 'got status 0, output .TIME +USER +ACTION +THREAD\\n.$' }
# ///

import os
import time

from support.case import IS_CONTROL, run_check
from support.directories import start_cluster


def check_behavior():
    # The first hour of a day matches its midnight, so select a time zone in which it is noon.
    os.environ["TZ"] = f"NOON{time.gmtime().tm_hour - 12:+d}"
    time.tzset()
    cluster, date = start_cluster(), time.strftime("%Y-%m-%d")
    cluster.write_messages("shop/task", ["Export the customers"])
    end = f"{date}T23:59:59" if IS_CONTROL else date
    result = cluster.run_command("audit", "--since", date, "--until", end, check=False)
    return (
        "shop/task" in result.stdout or result.returncode != 0,
        "the events of that day, or an error",
        f"status {result.returncode}, output {result.stdout + result.stderr!r}",
    )


run_check(check_behavior)
