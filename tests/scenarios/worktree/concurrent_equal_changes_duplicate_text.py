"""A function that two directories move to different files at once is a conflict in both.

Either file may need it, so each keeps its copy. With `copied`, both also keep the original,
which is no conflict. With --control only the owner moves it.
"""

# /// cases
# default = { duration_s = 2 }
# copied = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

FUNCTION = "def compute_shipping_cost(weight_in_grams):\n    return weight_in_grams * 3\n"


def compute_results():
    files = {"a.py": "# a\n" + FUNCTION, "b.py": "# b\n", "c.py": "# c\n"}
    owner, guest = create_shared_checkouts(files)
    moves = [(owner, "b.py")] if IS_CONTROL else [(owner, "b.py"), (guest, "c.py")]
    for directory, path in moves:
        if "copied" not in sys.argv:
            directory.replace_text("a.py", FUNCTION, "")
        directory.write_file(path, files[path] + FUNCTION)
    sync_directories(owner, guest, owner, guest)
    is_copied, new_paths = "copied" in sys.argv, [path for _, path in moves]
    expected = (
        {path: int(path in new_paths or (is_copied and path == "a.py")) for path in files},
        [] if IS_CONTROL or is_copied else [(path, FUNCTION) for path in new_paths],
    )
    results = []
    for directory in (owner, guest):
        conflicts = directory.read_json("cdg conflicts")["conflicts"]
        copy_counts = {path: directory.read_file(path).count(FUNCTION) for path in files}
        regions = [
            (item["path"], directory.read_file(item["path"])[item["offset"] :][: item["length"]])
            for item in conflicts
        ]
        results.append((copy_counts, regions))
    return [expected] * 2, results


run_comparison(compute_results)
