"""A guest's edit reaches the owner although its call runs `git checkout main`.

--control uses a path without the component `main`.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories


def compute_results():
    path = f"src/{'test' if IS_CONTROL else 'main'}/App.java"
    owner, guest = create_shared_checkouts({path: SOURCE_TEXT.replace("value", "field")})
    owner.run_shell(f"echo 'debug;' >> {path}")
    sync_directories(owner, guest)
    guest.send_hook("UserPromptSubmit", prompt="Delete the debug line")
    guest.run_shell_call(f"git checkout main && sed -i /debug/d {path}")
    sync_directories(guest, owner)
    return 0, owner.read_file(path).count("debug")


run_comparison(compute_results)
