"""`cdg resolve --source` must leave one file with the chosen text at the conflict's path.

In `collision`, both sides create the file, and either may get the suffixed path. In `rename`,
both edit it and the owner renames it. --control omits the collision and the rename.
"""

# /// cases
# collision = { duration_s = 3 }
# rename = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository

TEXTS = {"fork": "RATE = load_from_fork()\n", "owner": "RATE = load_from_owner()\n"}


def resolve_conflict(variant, side, index):
    path = "old.py" if variant == "rename" else "rates.py"
    owner = create_repository(f"owner{index}", {} if variant == "collision" else {path: "RATE\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    create_fork(owner, f"fork{index}").write_file(path, TEXTS["fork"])
    owner.write_file(path, TEXTS["owner"])
    if variant == "rename":
        owner.run_shell("cdg status; mv old.py rates.py")
    create_fork(owner, f"copy{index}")
    assert owner.run_shell(f"cdg merge fork{index}", check=False).returncode == 1
    owner.run_shell(f"cdg resolve . --source {'fork' if side == 'fork' else 'copy'}{index}")
    assert not owner.read_json("cdg conflicts")["conflicts"]
    paths = [*owner.root.glob("rates*"), *owner.root.glob("old*")]
    return {path.name: path.read_text() for path in paths}


def compute_results(variant):
    sides = [*TEXTS] * 4
    return (
        [{"rates.py": TEXTS[side]} for side in sides],
        [resolve_conflict(variant, side, index) for index, side in enumerate(sides)],
    )


run_comparison(compute_results, "control" if IS_CONTROL else sys.argv[1])
