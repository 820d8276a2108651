"""Files that never were in an ignored directory must be recorded.

An agent removes `node_modules`, generates a project outside the checkout, and runs
`mv ../scaffold/* .`. The ignored
`node_modules` moves too and gets the same change time, so every source file counts as moved out
of it. Later files in `src` are not recorded either. --control omits `node_modules`.
"""

# /// cases
# default = { duration_s = 5 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    owner = create_repository("owner", {".gitignore": "node_modules/\n"})
    owner.write_file("node_modules/old/main.js", "exports.value = 0;\n")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.write_file("../scaffold/package.json", "{}\n")
    owner.write_file("../scaffold/src/index.js", "start();\n")
    if not IS_CONTROL:
        owner.write_file("../scaffold/node_modules/library/main.js", "exports.value = 1;\n")
    owner.send_hook("UserPromptSubmit", prompt="Create the application")
    owner.run_shell_call("rm -rf node_modules; sleep 2.2; mv ../scaffold/* .")
    owner.run_write_call("src/cart.js", "export const cart = [];\n")
    owner.run_shell("cdg sync")
    expected = [".gitignore", "app.py", "package.json", "src/cart.js", "src/index.js"]
    return expected, sorted(read_cluster_files(cluster))


run_comparison(compute_results)
