"""`rm -rf` of a watched guest checkout must not remove the owner's files.

With the argument `fork`, a fork is removed and then merged. `rm` works in the order of the
directory listing. The script selects names such that a source directory precedes an ignored
directory, which precedes the state directory. It pauses `rm` there for 5 s, which stands for a
large node_modules. The control stops the watcher first.
"""

import os
import signal
import subprocess
import sys
import time

from support.case import IS_CONTROL, require_trigger, run_check
from support.directories import create_fork, create_shared_checkouts, sync_directories

IS_FORK = "fork" in sys.argv
PACKAGE_NAMES = [f"package_{index}" for index in range(60)]


def check_owner_files():
    files = {f"{name}/index.js": f"export const name = '{name}';\n" for name in PACKAGE_NAMES}
    owner, guest = create_shared_checkouts({".gitignore": "node_modules/\n", **files})
    for name in PACKAGE_NAMES:
        owner.write_file(
            f"{name}/uncommitted.js", f"export const work = 'in progress in {name}';\n"
        )
    sync_directories(owner, guest)
    removed = create_fork(owner, "subagent") if IS_FORK else guest
    names = os.listdir(removed.root)
    earlier_names = [
        name
        for name in names[: names.index(".cdg" if IS_FORK else ".git")]
        if name in PACKAGE_NAMES
    ]
    paths = [removed.root]
    if len(earlier_names) < 2:  # This file system lists the state directory first.
        earlier_names = PACKAGE_NAMES[:30]
        paths = [*(removed.root / name for name in earlier_names), removed.root]
    ignored_directory = removed.root / earlier_names[-1] / "node_modules"
    ignored_directory.mkdir()
    (ignored_directory / "first.js").touch()
    for index in range(20_000):
        os.link(ignored_directory / "first.js", ignored_directory / f"{index}.js")
    watcher = (owner if IS_FORK else guest).start_watcher()
    if IS_CONTROL:
        watcher.kill()
        watcher.wait()
    removal = subprocess.Popen(["rm", "-rf", *paths])
    while (removed.root / earlier_names[-2]).exists() and removal.poll() is None:
        pass
    removal.send_signal(signal.SIGSTOP)
    time.sleep(5)
    has_state_directory = (
        removed.root / (".cdg" if IS_FORK else ".git/cdg") / "directory.json"
    ).exists()
    removal.send_signal(signal.SIGCONT)
    removal.wait()
    require_trigger(has_state_directory, "rm removed the state directory before SIGSTOP")
    owner.run_shell("cdg merge subagent" if IS_FORK else "cdg sync")
    missing_count = sum(owner.read_file(f"{name}/uncommitted.js") is None for name in PACKAGE_NAMES)
    return (
        missing_count == 0,
        "the owner keeps all 60 uncommitted files",
        f"{missing_count} are removed",
    )


run_check(check_owner_files)
