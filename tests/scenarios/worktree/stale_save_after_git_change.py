"""A stale save must keep a teammate's change after git has rewritten the file.

--control omits the stash.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    guest.replace_text("app.py", "value_5 ", "TEAMMATE_LINE = True\nvalue_5 ")
    sync_directories(guest, owner)
    if not IS_CONTROL:
        owner.run_shell("git stash -q; cdg status; git stash pop -q; cdg sync")
    assert "TEAMMATE_LINE" in owner.read_file("app.py"), "the owner lacks the teammate's change"
    owner.write_file("app.py", SOURCE_TEXT.replace("value_20 ", "typed_20 "))
    sync_directories(owner, guest)
    assert "typed_20" in owner.read_file("app.py"), "the save was undone"
    return {"has_change": True}, {"has_change": "TEAMMATE_LINE" in owner.read_file("app.py")}


run_comparison(compute_results)
