"""Files that never were in an ignored directory must be recorded.

An agent removes `node_modules`, generates a project outside the checkout, and runs
`mv ../scaffold/* .`. With `earlier`, a scan lies between the two, so the files may come from
an ignored directory: they are listed until `cdg add`. --control omits the new `node_modules`.
"""

# /// cases
# default = { duration_s = 5 }
# earlier = { duration_s = 5 }
# ///

import sys

from support.admission import assert_listed_until_added
from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    owner = create_repository("owner", {".gitignore": "node_modules/\n"})
    owner.write_file("node_modules/old/main.js", "exports.value = 0;\n")
    owner.run_shell(f"cdg init --thread {THREAD}")
    generation = (
        "mkdir -p ../scaffold/src; cd ../scaffold; echo {} > package.json; echo 1 > src/index.js"
    )
    if not IS_CONTROL:
        generation += "; mkdir node_modules; echo 2 > node_modules/main.js"
    owner.send_hook("UserPromptSubmit", prompt="Create the application")
    move = "rm -rf node_modules; sleep 2.2; mv ../scaffold/* ."
    if "earlier" in sys.argv:
        owner.run_shell_call(generation)
        owner.run_shell_call(move)
    else:
        owner.run_shell_call(f"({generation}); {move}")
    owner.run_write_call("src/cart.js", "export const cart = [];\n")
    if "earlier" in sys.argv:
        assert_listed_until_added(cluster, owner, ["package.json", "src/index.js"])
    owner.run_shell("cdg sync")
    expected = [".gitignore", "app.py", "package.json", "src/cart.js", "src/index.js"]
    return expected, sorted(read_cluster_files(cluster))


run_comparison(compute_results)
