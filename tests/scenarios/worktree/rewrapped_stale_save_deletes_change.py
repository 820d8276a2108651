"""A stale save keeps a teammate's change, although a formatter replaces a backslash by parentheses.

--control omits the formatting.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories

IMPORT = "from library import first_name, second_name, \\\n    third_name\n"
SPLIT_IMPORT = "from library import (\n    first_name,\n    second_name,\n    third_name,\n)\n"


def compute_results():
    owner, guest = create_shared_checkouts({"app.py": SOURCE_TEXT + IMPORT})
    guest.replace_text("app.py", "first_name", "teammate")
    sync_directories(guest, owner)
    statement = IMPORT if IS_CONTROL else SPLIT_IMPORT
    owner.write_file("app.py", "typed = 1\n" + SOURCE_TEXT + statement)
    sync_directories(owner, guest)
    return 1, guest.read_file("app.py").count("teammate")


run_comparison(compute_results)
