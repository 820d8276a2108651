"""A function that two directories move at once must exist once.

They move it to different files. With --control only the owner moves it.
"""

# /// cases
# default = { duration_s = 2, failure = '''got \{'copy_count': \d+\}''' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

FUNCTION = "def compute_shipping_cost(weight_in_grams):\n    return weight_in_grams * 3\n"


def compute_results():
    files = {"a.py": "# a\n" + FUNCTION, "b.py": "# b\n", "c.py": "# c\n"}
    owner, guest = create_shared_checkouts(files)
    moves = [(owner, "b.py")] if IS_CONTROL else [(owner, "b.py"), (guest, "c.py")]
    for directory, path in moves:
        directory.replace_text("a.py", FUNCTION, "")
        directory.write_file(path, files[path] + FUNCTION)
    sync_directories(owner, guest, owner)
    copy_count = sum(owner.read_file(path).count(FUNCTION) for path in files)
    return {"copy_count": 1}, {"copy_count": copy_count}


run_comparison(compute_results)
