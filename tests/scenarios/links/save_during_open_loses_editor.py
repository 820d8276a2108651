"""Typed text must be linked to its editor, although `cdg lsp` handles the opening during the save.

The editor has then renamed the file to its backup. With --control it has copied it.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, THREAD, create_repository
from support.language_client import LanguageClient


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    editor = LanguageClient(checkout, "app.py")
    editor.send_notification("didClose")
    checkout.run_shell(f"{'cp' if IS_CONTROL else 'mv'} app.py ../backup")
    document = editor.document | {"text": SOURCE_TEXT, "version": 0, "languageId": "python"}
    editor.send_notification("didOpen", textDocument=document)
    checkout.write_file("app.py", "typed = 1\n" + SOURCE_TEXT)
    editor.replace_buffer(checkout.read_file("app.py"))
    editor.send_notification("didSave")
    return "exact", checkout.read_json("cdg blame app.py:1:1")["certainty"]


run_comparison(compute_results)
