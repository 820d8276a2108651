"""A rename of a recorded file must not reach a teammate as only a removal.

While recording is disabled, the owner renames a file and saves it atomically, as `sed -i` and many
editors do. --control omits `cdg disable` and `cdg enable`.
"""

# /// cases
# default = { duration_s = 4 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    command = "sleep 1; mv app.py main.py; sed -i 's/value_3 /total /' main.py"
    owner.run_shell(command if IS_CONTROL else f"cdg disable; {command}; cdg enable --project shop")
    sync_directories(owner, guest)
    return ["main.py"], guest.run_shell("ls").stdout.split()


run_comparison(compute_results)
