"""Gemini CLI blocks a prompt if a hook prints text and exits with a status other than 0 or 1.
A hook whose cdg executable does not exist must not do that.

`removed`: The executable is removed after `cdg enable`.
`teammate`: Git tracks .gemini/settings.json. The owner runs `cdg hook install`, and a guest without
an executable at the owner's path syncs. --control keeps the executable.
"""

# /// cases
# removed = { duration_s = 1, failure = 'got \[.exit status 127' }
# teammate = { duration_s = 3, failure = 'got \[.exit status 127' }
# ///

import json
import shutil
import sys

from support.case import CDG, IS_CONTROL, ROOT, run_comparison
from support.conversations import Checkout
from support.directories import create_shared_checkouts, sync_directories

SETTINGS_PATH = ".gemini/settings.json"


def compute_results():
    program = ROOT / "installation/cdg"
    program.parent.mkdir()
    shutil.copy(CDG, program)
    if sys.argv[1] == "removed":
        checkout = Checkout("shop", {"tax.py": "RATE = 7\n"})
        path = ROOT / "home-joelle" / SETTINGS_PATH
        path.parent.mkdir()
        checkout.run_process([program, "enable", "--project", "shop"])
    else:
        owner, checkout = create_shared_checkouts({SETTINGS_PATH: "{}\n"})
        path = checkout.root / SETTINGS_PATH
        owner.run_process([program, "hook", "install", "gemini"])
        sync_directories(owner, checkout)
    if not IS_CONTROL:
        program.unlink()
    payload = {"session_id": "s1", "hook_event_name": "BeforeAgent", "prompt": "Raise the rate"}
    results = [
        checkout.run_process(["bash", "-c", hook["command"]], False, input=json.dumps(payload))
        for group in json.loads(path.read_text()).get("hooks", {}).get("BeforeAgent", [])
        for hook in group["hooks"]
    ]
    return [], [
        f"exit status {result.returncode}: {result.stderr.strip()}"
        for result in results
        if result.returncode not in (0, 1) and (result.stdout + result.stderr).strip()
    ]


run_comparison(compute_results)
