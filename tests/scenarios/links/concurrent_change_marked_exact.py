"""While `Edit(7 -> 9)` waits for permission, a person changes 30 to 90 on another line. That 90
must not be an exact edit of the agent.

--control changes 30 to 80.
"""

import time

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, summarize_blame

TIMEOUT = "80" if IS_CONTROL else "90"


def check_case():
    checkout = Checkout(
        "shop", {"tax.py": "RATE = 7\nREGION = 'north'\nCURRENCY = 'EUR'\nTIMEOUT = 30\n"}
    )
    checkout.run_cdg("init", "--thread", "shop/rate")
    session = Session(checkout)
    session.submit_prompt("Raise the rate to 9")

    def save_and_approve():
        checkout.write_file("tax.py", checkout.read_file("tax.py").replace("30", TIMEOUT))
        time.sleep(2)
        checkout.write_file("tax.py", checkout.read_file("tax.py").replace("7", "9"))

    session.run_call(
        "Edit",
        {"file_path": str(checkout.root / "tax.py"), "old_string": "7", "new_string": "9"},
        save_and_approve,
    )
    session.end_session()
    blame = checkout.blame_text("tax.py", TIMEOUT)
    return (
        (blame["author"], blame["certainty"]) != ("claude", "exact"),
        f"no exact link from the person's {TIMEOUT} to the call",
        summarize_blame(blame),
    )


run_check(check_case)
