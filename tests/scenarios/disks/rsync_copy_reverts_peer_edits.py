"""A checkout that is restored from a backup becomes a guest, and each file is compared with its
closest version.

rsync copies a checkout: first its top-level files, then .git. In between, that checkout receives
a teammate's edit and new file. Nothing writes to .git while it is copied. The copy is then
synced. With --control, rsync ends first.
"""

import os
import subprocess

from support.case import IS_CONTROL, require_trigger, run_check, wait_until
from support.directories import Directory, create_shared_checkouts, start_cluster, sync_directories


def check_promise():
    start_cluster()
    owner, guest = create_shared_checkouts({".gitignore": "build.log\n"})
    copy = Directory("copy")
    owner.replace_text("app.py", "compute(20)", "estimate(20)")
    sync_directories(owner, guest)
    guest.write_file("build.log", os.urandom(6 << 20))
    rsync = subprocess.Popen(
        ["rsync", "-a", "--bwlimit=1m", f"{guest.root}/", copy.root], stderr=subprocess.DEVNULL
    )
    assert wait_until((copy.root / "app.py").exists), "rsync did not copy app.py"
    if IS_CONTROL:
        rsync.wait(60)
    owner.replace_text("app.py", "compute(3)", "estimate(3)")
    owner.write_file("report.py", "total = 0\n")
    expected_texts = [owner.read_file("app.py"), owner.read_file("report.py")]
    sync_directories(owner, guest)
    require_trigger(
        IS_CONTROL or not (copy.root / ".git/HEAD").exists(),
        "rsync reached .git before the sync ended",
    )
    assert rsync.wait(60) in (0, 24), "rsync failed"
    copy.run_shell("cdg sync", check=False)
    sync_directories(owner)
    texts = [owner.read_file("app.py"), owner.read_file("report.py")]
    return (
        texts == expected_texts,
        "the owner keeps 'estimate(3)' and report.py",
        f"{texts[0].splitlines()[2]!r}, and report.py is {texts[1]!r}",
    )


run_check(check_promise)
