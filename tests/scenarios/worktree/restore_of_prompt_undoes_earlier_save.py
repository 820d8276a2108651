"""Undoing a prompt must keep an edit that a person saved before that prompt."""

from support.case import IS_CONTROL, run_check
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories


def check_earlier_save():
    owner, guest = create_shared_checkouts()
    guest.replace_text("app.py", "value_5 ", "TEAMMATE_LINE = True\nvalue_5 ")
    sync_directories(guest, owner)
    buffer_text = owner.read_file("app.py") if IS_CONTROL else SOURCE_TEXT
    owner.write_file("app.py", buffer_text.replace("value_20 ", "typed_20 "))
    owner.send_hook("UserPromptSubmit", prompt="Add a helper")
    owner.run_shell_call("echo 'HELPER = 1' > helper.py")
    owner.send_hook("Stop")
    owner.run_shell(f"cdg restore --source {owner.find_message_id('Add a helper')} .")
    assert owner.read_file("helper.py") is None
    is_kept = "typed_20" in owner.read_file("app.py")
    return is_kept, "the earlier edit stays", f"kept: {is_kept}"


run_check(check_earlier_save)
