"""A prompt that its killed hook has already saved must stay the parent of its turn's calls.

Gemini CLI kills the prompt's hook while its scan waits for a slow git filter. The prompt is
recorded from its event file. With --control, the hook is not killed.
"""

# /// cases
# default = { duration_s = 3 }
# ///

import contextlib
import json
import os
import signal
import subprocess

from support.agent_sessions import AgentSession
from support.case import CDG, IS_CONTROL, ROOT, require_trigger, run_comparison, wait_until
from support.conversations import Checkout, has_prompt

PROMPT = "Raise the rate"


def compute_results():
    files = {"tax.py": "RATE = 7\n", "data.csv": "1\n", ".gitattributes": "*.csv filter=lfs\n"}
    checkout, delay_path = Checkout("shop", files), ROOT / "delay"
    command = f'while [ -e "$DELAY_PATH" ]; do touch {ROOT}/started; sleep 0.05; done; cat'
    checkout.run_process(["git", "config", "filter.lfs.clean", command])
    checkout.run_process(["git", "config", "filter.lfs.smudge", "cat"])
    checkout.enable_recording()
    session = AgentSession(checkout, "gemini")
    session.send_event("prompt", text="Read the code")
    session.send_event("turn_end")
    delay_path.touch()
    checkout.write_file("data.csv", "2\n")
    payload = {"session_id": "s1", "hook_event_name": "BeforeAgent", "cwd": str(checkout.root)}
    hook = subprocess.Popen(
        [CDG, "hook", "gemini"],
        cwd=checkout.root,
        env=checkout.variables | {"DELAY_PATH": str(delay_path)},
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        start_new_session=True,
    )
    hook.stdin.write(json.dumps(payload | {"prompt": PROMPT}).encode())
    hook.stdin.close()
    require_trigger(wait_until((ROOT / "started").exists, 3), "the watcher scanned first")
    if not IS_CONTROL:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(hook.pid, signal.SIGKILL)
    delay_path.unlink()
    hook.wait()
    edit = "sed -i s/7/900/ tax.py"
    session.run_call("run_shell_command", {"command": edit}, lambda: checkout.run_shell(edit))
    session.end_session()
    messages = checkout.run_json("log", "--all")["messages"]
    return {"is_recorded": True, "has_prompt": True}, {
        "is_recorded": any(message["text"] == PROMPT for message in messages),
        "has_prompt": has_prompt(checkout.blame_text("tax.py", "900"), PROMPT),
    }


run_comparison(compute_results)
