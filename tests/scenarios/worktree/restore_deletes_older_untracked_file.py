"""Undoing a prompt must not delete an untracked file that existed before the prompt."""

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository

DRAFT_TEXT = (
    "# The user wrote this module before the conversation.\nTIMEOUT_S = 5\nRETRY_COUNT = 3\n"
)


def check_restored_file():
    checkout = create_repository("checkout")
    checkout.write_file("draft.py", DRAFT_TEXT)
    if IS_CONTROL:
        checkout.run_shell("git add draft.py")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Raise the timeout in draft.py")
    checkout.run_edit_call("draft.py", "TIMEOUT_S = 5", "TIMEOUT_S = 9")
    checkout.send_hook("Stop", last_assistant_message="Done.")
    prompt_id = checkout.find_message_id("Raise the timeout")
    restore = checkout.run_shell(f"cdg restore --source {prompt_id} .", check=False)
    text = checkout.read_file("draft.py")
    return (
        "RETRY_COUNT" in (text or ""),
        "draft.py still has the user's lines",
        f"draft.py={text!r}, output {restore.stdout + restore.stderr!r}",
    )


run_check(check_restored_file)
