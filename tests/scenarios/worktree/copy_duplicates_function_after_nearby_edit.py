"""A checkout that is copied with an unrecorded function must keep it exactly once.

As copy_duplicates_pending_function, but the original edits a line of the previous function.
With `next`, it edits the next one. With --control the checkout is synced before it is copied.
"""

# /// cases
# default = { duration_s = 3 }
# next = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import Directory, create_repository, start_cluster, sync_directories

FUNCTIONS = [
    f"fn {name}() {{\n  setup();\n  call();\n}}\n\n" for name in ("first", "second", "last")
]


def compute_results():
    start_cluster()
    original = create_repository("original", {"a.rs": "".join(FUNCTIONS[::2])}, age_s=100)
    original.run_shell("cdg init --thread shop/task; cdg sync")
    original.write_file("a.rs", "".join(FUNCTIONS))
    original.run_shell("cdg sync; " * IS_CONTROL + "cp -a . ../copy")
    text = "last() {\n  setup();" if "next" in sys.argv else "setup();"
    original.replace_text("a.rs", text, f"{text} // note")
    sync_directories(*[original, Directory("copy")] * 3)
    return 1, original.read_file("a.rs").count("fn second")


run_comparison(compute_results)
