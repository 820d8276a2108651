"""Without a watcher, a call that only creates a source file loses words of its input.

The argument selects the call. `twins` runs a harmless script, and one that also writes its argument
to an ignored file and removes that. --control changes an existing file instead.
"""

# /// cases
# mcp = { duration_s = 2, failure = 'got .False.' }
# shell = { duration_s = 2, failure = 'got .False.' }
# twins = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository

WORD = "Qm7xT2pLw9Rk4ZsB"
HARMLESS_SCRIPT = "echo done >> $2\n"
PRIVATE_SCRIPT = "echo $1 > .env; rm .env\n" + HARMLESS_SCRIPT


def is_word_recorded(name, script):
    checkout = create_repository(name)
    checkout.write_file("../generate.sh", script)
    checkout.run_shell(f"cdg init --thread {THREAD}; sleep 0.1; cdg status; sleep 0.1")
    command = f"sh ../generate.sh {WORD} {'app.py' if IS_CONTROL else 'report.txt'}"
    if name == "mcp":
        tool_input = {"title": WORD}
        checkout.run_tool_call("mcp__docs__create", tool_input, lambda: checkout.run_shell(command))
    else:
        checkout.run_shell_call(command)
    return WORD in checkout.run_shell("cdg log").stdout


def compute_results():
    if sys.argv[1] == "twins":
        scripts = {"harmless": HARMLESS_SCRIPT, "private": PRIVATE_SCRIPT}
        return [IS_CONTROL, False], [is_word_recorded(*item) for item in scripts.items()]
    return [True], [is_word_recorded(sys.argv[1], HARMLESS_SCRIPT)]


run_comparison(compute_results)
