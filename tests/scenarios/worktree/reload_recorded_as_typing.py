"""A reload is never typing, also if the file changes again before the editor reports the reload."""

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository
from support.language_client import LanguageClient


def check_author():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    editor = LanguageClient(checkout, "app.py")
    checkout.send_hook("UserPromptSubmit", prompt="Generate the constants")
    checkout.run_shell_call("seq -f 'GENERATED_%g = 0' 1 3 >> app.py")
    reloaded_text = checkout.read_file("app.py")
    if IS_CONTROL:
        editor.replace_buffer(reloaded_text)
    checkout.run_edit_call("app.py", "compute(7)", "compute(700)")
    if not IS_CONTROL:
        editor.replace_buffer(reloaded_text)  # The client has debounced this notification.
    editor.replace_buffer(checkout.read_file("app.py"))
    blame = checkout.read_json("cdg blame app.py:31:1")
    actual = blame["author"], blame["certainty"], blame["messages"][-1]["text"]
    return actual[2] == "Generate the constants", "the agent's prompt", actual


run_check(check_author)
