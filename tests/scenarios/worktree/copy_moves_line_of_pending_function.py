"""A line that is inserted into a copied, unrecorded function must keep its position.

A checkout is copied with an unrecorded test function. The original, or the `copy`, then inserts an
attribute after `#[test]`. With --control the checkout is synced before it is copied.
"""

# /// cases
# default = { duration_s = 10 }
# copy = { duration_s = 10 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import Directory, create_repository, start_cluster, sync_directories

FUNCTION = "#[test]\nfn NAME() {\n  setup();\n  call();\n}\n\n"


def run_history(index):
    text = "use io;\n" + FUNCTION.replace("NAME", "first")
    original = create_repository(f"original_{index}", {"a.rs": text}, age_s=100)
    original.run_shell(f"cdg init --thread shop/task{index}; cdg sync")
    original.write_file("a.rs", text + FUNCTION.replace("NAME", "second"))
    original.run_shell("cdg sync; " * IS_CONTROL + f"cp -a . ../copy_{index}")
    directories = [original, Directory(f"copy_{index}")]
    edited = directories["copy" in sys.argv]
    edited.replace_text("a.rs", "fn second", "#[ignore]\nfn second")
    expected = edited.read_file("a.rs")
    edited.run_shell("cdg status")
    sync_directories(*directories[:: 1 if index % 2 else -1] * 3)
    actual = original.read_file("a.rs")
    return "equal" if actual == expected else actual.removeprefix(text)


start_cluster()
run_comparison(lambda: ({"equal"}, set(map(run_history, range(8)))))
