"""`cdg hook install` saves the target of a symlinked executable. After an upgrade moves it, no
hook runs, and `cdg status` has no warning.
"""

import json
import os

from support.case import CDG, IS_CONTROL, ROOT, run_check
from support.directories import create_old_repository


def run_hook_after_upgrade():
    checkout = create_old_repository("checkout")
    checkout.run_shell(
        f"mkdir ../bin ../release-1 ../release-2; cp {CDG} ../release-1; ln -s "
        "../release-1/cdg ../bin/cdg"
    )
    os.environ["PATH"] = f"{ROOT}/bin:{os.environ['PATH']}"
    checkout.run_shell("cdg init --thread shop/task; cdg hook install claude")
    checkout.run_shell(
        "cp ../release-1/cdg ../release-2; ln -sf ../release-2/cdg ../bin/cdg"
        + ("" if IS_CONTROL else "; rm -r ../release-1")
    )
    command = json.loads(checkout.read_file(".claude/settings.local.json"))["hooks"][
        "UserPromptSubmit"
    ][0]["hooks"][0]["command"]
    payload = {
        "session_id": "conversation-1",
        "cwd": str(checkout.root),
        "hook_event_name": "UserPromptSubmit",
        "prompt": "Raise the rate",
    }
    status = checkout.run_shell(command, check=False, input_text=json.dumps(payload)).returncode
    is_recorded = "Raise the rate" in checkout.run_shell("cdg log").stdout
    has_warning = "hook" in checkout.run_shell("cdg status 2>&1", check=False).stdout
    return (
        is_recorded or has_warning,
        "the prompt is recorded, or `cdg status` mentions the hooks",
        f"hook exit status {status}, recorded={is_recorded}, warning={has_warning}",
    )


run_check(run_hook_after_upgrade)
