"""A guest's edit is not labelled as git's although its call runs `git checkout main`.

It deletes the owner's line, so it reaches the owner once it is accepted.

--control uses a path without the component `main`.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories
from support.holds import assert_hold


def compute_results():
    path = f"src/{'test' if IS_CONTROL else 'main'}/App.java"
    owner, guest = create_shared_checkouts({path: SOURCE_TEXT.replace("value", "field")})
    owner.run_shell(f"echo 'debug;' >> {path}")
    sync_directories(owner, guest)
    guest.send_hook("UserPromptSubmit", prompt="Delete the debug line")
    guest.run_shell_call(f"git checkout main && sed -i /debug/d {path}")
    assert_hold(guest, owner, path, guest.read_file(path), owner.read_file(path), True)
    return 0, owner.read_file(path).count("debug")


run_comparison(compute_results)
