"""Claude Code has run without hooks in a subdirectory of an enabled repository. `cdg status`
must report that.

--control has it run in the root.
"""

import json
import re
import time
import uuid
from pathlib import Path

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout


def check_case():
    checkout = Checkout("shop", {"backend/tax.py": "RATE = 7\n"})
    checkout.enable_recording()
    time.sleep(0.1)
    directory, session_id = (
        checkout.root if IS_CONTROL else checkout.root / "backend",
        str(uuid.uuid4()),
    )
    # Claude Code names the directory of a transcript after its current directory.
    transcripts = (
        Path(checkout.environment["HOME"])
        / ".claude/projects"
        / re.sub("[^A-Za-z0-9]", "-", str(directory))
    )
    transcripts.mkdir(parents=True)
    record = {
        "type": "user",
        "cwd": str(directory),
        "sessionId": session_id,
        "message": {"role": "user", "content": "Raise the rate"},
    }
    (transcripts / f"{session_id}.jsonl").write_text(json.dumps(record) + "\n")
    warnings = checkout.run_cdg("status")["setup_warnings"]
    return bool(warnings), "a warning that the hooks did not fire", warnings


run_check(check_case)
