"""`cdg merge` must bring each saved file of the fork, or name the file that it omits."""

import sys
import time

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_fork, create_repository

VARIANT = sys.argv[1]


def check_merge():
    parent = create_repository("parent")
    parent.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(parent, "task")
    if VARIANT == "template":
        path = ".env.example"
        fork.write_file(".env", "PORT=8080\nLOG_LEVEL=debug\nAPI_KEY=local\n")
        fork.send_hook("UserPromptSubmit", prompt="Add a template of the settings")
        fork.run_shell_call("grep -v KEY .env > .env.example")
        fork.send_hook("Stop")
        time.sleep(6 if IS_CONTROL else 0)
    else:
        path = "app.py"
        writer = (fork.root / path).open("a")
        print("SUBAGENT_LINE = 1", file=writer, flush=True)
        if IS_CONTROL:
            writer.close()
    merge = parent.run_shell("cdg merge task", check=False)
    output, is_merged = merge.stdout + merge.stderr, parent.read_file(path) == fork.read_file(path)
    return (
        is_merged or path in output,
        f"{path} is merged or named",
        f"merged: {is_merged}, exit status {merge.returncode}, output {output!r}",
    )


run_check(check_merge)
