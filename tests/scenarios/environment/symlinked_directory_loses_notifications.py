"""After `mv src lib; ln -s lib src` beside a watcher, inotify events for lib/ are reported under
src/, and hooks miss the edits.
"""

# /// cases
# default = { duration_s = 11 }
# ///

import time

from support.case import IS_CONTROL, run_check
from support.directories import create_old_repository


def blame_edit_in_moved_directory():
    checkout = create_old_repository(
        "checkout", {"src/rates.py": "RATE = 7\n", "src/.gitignore": "*.pyc\n"}
    )
    checkout.run_shell("cdg init --thread shop/task")
    checkout.start_watcher()
    checkout.run_shell("mv src lib" + ("" if IS_CONTROL else "; ln -s lib src"))
    time.sleep(5)
    authors = []
    for index in range(3):
        checkout.send_hook("UserPromptSubmit", prompt=f"Add limit {index}")
        checkout.run_shell_call(f"echo 'limit_{index} = compute_limit({index})' >> lib/rates.py")
        checkout.send_hook("Stop")
        authors.append(checkout.read_json(f"cdg blame lib/rates.py:{index + 2}:1")["author"])
        time.sleep(1)
    return authors == ["claude"] * 3, "three lines by claude", f"authors {authors}"


run_check(blame_edit_in_moved_directory)
