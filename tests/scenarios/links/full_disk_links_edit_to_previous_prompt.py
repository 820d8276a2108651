"""If a prompt's hook fails on a full disk, that turn's edits must not get the previous prompt.

Gemini CLI sends no turn ID. Turn 1 ends normally. The disk is full when prompt 2 is submitted, and
has space again before the agent edits. With --control, the disk is never full.
"""

# /// cases
# default.duration_s = 2
# default.needs = ["loop devices"]
# ///

import time

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository
from support.disks import Disk


def run_replace_call(checkout, old_text, new_text):
    tool_input = {
        "file_path": str(checkout.root / "app.py"),
        "old_string": old_text,
        "new_string": new_text,
    }
    call = {"agent": "gemini", "tool_name": "replace", "tool_input": tool_input}
    checkout.send_hook("BeforeTool", **call)
    time.sleep(0.05)
    checkout.replace_text("app.py", old_text, new_text)
    checkout.send_hook("AfterTool", **call, tool_response={})
    checkout.send_hook("AfterAgent", agent="gemini", prompt_response="Done.")


def check_blame():
    disk = Disk()
    checkout = create_repository("disk/checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("BeforeAgent", agent="gemini", prompt="Prompt 1")
    run_replace_call(checkout, "compute(3)", "compute(333)")
    checkout.run_shell("cdg status")
    if not IS_CONTROL:
        for name in ("filler-1", "filler-2"):
            checkout.run_shell(f"dd if=/dev/zero of={disk.root}/{name} bs=4k", check=False)
            disk.flush_writes()
    result = checkout.send_hook("BeforeAgent", agent="gemini", check=False, prompt="Prompt 2")
    print(f"the hook exited with status {result.returncode}: {result.stderr}")
    checkout.run_shell(f"rm -f {disk.root}/filler*")
    run_replace_call(checkout, "compute(20)", "compute(2020)")
    print(checkout.run_shell("cdg status").stdout)
    blame = checkout.read_json("cdg blame app.py:20:20")
    prompts = [message["text"] for message in blame["messages"] if message["role"] == "user"]
    return (
        prompts in ([], ["Prompt 2"]),
        "Prompt 2, or no prompt",
        f"{prompts}, with the certainty {blame['certainty']}",
    )


run_check(check_blame)
