"""New files must be recorded at the path of a nested checkout that was removed.

A nested clone predates the thread. It is removed entirely, and a sync follows. Files that an
agent later creates at that path count as older than the thread. The argument selects the tool.
--control makes it a plain directory.
"""

# /// cases
# shell = { duration_s = 2 }
# write = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster


def compute_results(tool):
    cluster = start_cluster()
    owner = create_repository("owner")
    owner.write_file("parser/old.c", "int old;\n")
    if not IS_CONTROL:
        owner.run_shell("git init -q parser")
    owner.run_shell(f"cdg init --thread {THREAD}; rm -rf parser; cdg sync; sleep 1; cdg sync")
    owner.send_hook("UserPromptSubmit", prompt="Write our own parser")
    if tool == "shell":
        owner.run_shell_call("mkdir parser; echo 'tokens = []' > parser/lexer.py")
    else:
        owner.run_write_call("parser/lexer.py", "tokens = []\n")
    owner.run_shell("cdg sync")
    return ["app.py", "parser/lexer.py"], sorted(read_cluster_files(cluster))


run_comparison(compute_results, sys.argv[1])
