"""A call that is approved 20 minutes after its opening hook must keep its link beside a watcher.

The opening hook precedes the permission dialog. libfaketime then advances the wall clock of all
later processes, as a suspend does. The call changes a line from a merged fork by `Edit`, or with
`shell` another line by a command. With --control, 10 minutes pass.
"""

# /// cases
# default = { duration_s = 7, needs = ["faketime"], failure = 'got \(\[\], \[.app.py.\]\)' }
# shell = { duration_s = 7, needs = ["faketime"], failure = 'got \(\[\], \[\]\)' }
# ///

import glob
import os
import sys
import time

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository, start_cluster
from support.holds import list_held_paths


def compute_results():
    start_cluster()
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    create_fork(checkout, "fork").run_edit_call("app.py", "compute(9)", "compute(999)")
    checkout.run_shell("cdg merge fork")
    if "shell" in sys.argv:
        old_text, tool_name, tool_input = "compute(20)", "Bash", {"command": "make generate"}
    else:
        old_text, tool_name = "compute(999)", "Edit"
        path = str(checkout.root / "app.py")
        tool_input = {"file_path": path, "old_string": old_text, "new_string": "compute(888)"}
    call = {"tool_name": tool_name, "tool_use_id": "call-1", "tool_input": tool_input}
    checkout.send_hook("UserPromptSubmit", prompt="Change the value")
    checkout.send_hook("PreToolUse", **call)

    os.environ.update(
        LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        FAKETIME="+10m" if IS_CONTROL else "+20m",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
    )
    checkout.start_watcher()
    checkout.replace_text("app.py", old_text, "compute(888)")
    time.sleep(0.5)  # The watcher scans before the closing hook.
    checkout.send_hook("PostToolUse", **call, tool_response={})
    checkout.send_hook("Stop")

    lines = checkout.read_file("app.py").splitlines()
    [(number, line)] = [(index + 1, line) for index, line in enumerate(lines) if "888" in line]
    blame = checkout.read_json(f"cdg blame app.py:{number}:{line.index('888') + 1}")
    prompts = [message["text"] for message in blame["messages"] if message["role"] == "user"]
    return (["Change the value"], []), (prompts, list_held_paths(checkout))


run_comparison(compute_results)
