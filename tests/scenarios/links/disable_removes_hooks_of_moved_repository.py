"""Two repositories are enabled, and the directory of one is renamed. Disabling the other must
leave the user's hooks installed.

--control leaves the rename out.
"""

from pathlib import Path

from support.case import IS_CONTROL, ROOT, run_check
from support.conversations import Checkout, Session


def check_case():
    checkout, other = (
        Checkout("shop", {"tax.py": "RATE = 7\n"}),
        Checkout("scratch", {"notes.txt": "notes\n"}),
    )
    checkout.enable_recording()
    other.enable_recording()
    if not IS_CONTROL:
        checkout.root = checkout.root.rename(ROOT / "shop-backend")
    session = Session(checkout)
    session.submit_prompt("Explain the rate")
    session.end_session()
    assert checkout.run_cdg("log", "--grep", "Explain the rate")["messages"], (
        "the repository does not record"
    )
    other.run_cdg("disable")
    settings = (Path(checkout.environment["HOME"]) / ".claude/settings.json").read_text()
    return " hook claude" in settings, "cdg's hooks in ~/.claude/settings.json", repr(settings[:60])


run_check(check_case)
