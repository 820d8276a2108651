"""cdg writes Codex's `Interrupt` event into Claude Code's settings. Claude Code 2.1.85 and
2.1.98 then skip the whole file.
"""

import json

from support.case import IS_CONTROL, run_check
from support.directories import create_old_repository

SETTINGS_PATH = ".claude/settings.local.json"


def install_hooks():
    checkout = create_old_repository("checkout")
    handler = {"type": "command", "command": "true"}
    checkout.write_file(
        SETTINGS_PATH, json.dumps({"hooks": {"UserPromptSubmit": [{"hooks": [handler]}]}})
    )
    checkout.run_shell("cdg init --thread shop/task; cdg hook install claude")
    settings = json.loads(checkout.read_file(SETTINGS_PATH))
    if IS_CONTROL:
        settings["hooks"].pop("Interrupt", None)
        checkout.write_file(SETTINGS_PATH, json.dumps(settings))
    return "Interrupt" not in settings["hooks"], "no Interrupt event", sorted(settings["hooks"])


run_check(install_hooks)
