"""A stale save must keep a teammate's change, whatever else has touched the file since that
change arrived.
"""

import sys

from support.case import IS_CONTROL, run_check
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories
from support.language_client import LanguageClient

VARIANT = sys.argv[1]


def check_stale_save():
    owner, guest = create_shared_checkouts()
    editor = LanguageClient(owner, "app.py") if VARIANT == "language_server" else None
    guest.replace_text("app.py", "value_5 ", "TEAMMATE_LINE = True\nvalue_5 ")
    sync_directories(guest, owner)
    assert "TEAMMATE_LINE" in owner.read_file("app.py")
    owner.send_hook("UserPromptSubmit", prompt="Update app.py")
    owner.run_shell_call(
        "true"
        if IS_CONTROL
        else "chmod +x app.py"
        if VARIANT == "chmod"
        else "echo 'AGENT_LINE = 1' >> app.py"
    )
    sync_directories(owner)
    buffer_text = SOURCE_TEXT.replace("value_20 ", "typed_20 ")
    if editor:
        editor.replace_buffer(buffer_text)
        editor.save_buffer()
    else:
        owner.write_file("app.py", buffer_text)
    sync_directories(owner, guest)
    assert "typed_20" in guest.read_file("app.py")
    is_kept = "TEAMMATE_LINE" in guest.read_file("app.py")
    return (
        is_kept,
        "the teammate keeps TEAMMATE_LINE",
        f"kept: {is_kept}, warnings: {owner.read_json('cdg status')['warnings']}",
    )


run_check(check_stale_save)
