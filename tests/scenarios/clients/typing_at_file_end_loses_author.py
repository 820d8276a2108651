"""Typing that `cdg lsp` reports is the person's, also if its first key changes the final newline.

The person types at the end of a file and saves, while an agent's shell command runs.
`enter`: the file has no final newline, and the first key adds one. With --control, it has one.
`backspace`: the first key deletes the final newline. With --control, the person types before it.
"""

# /// cases
# backspace = { duration_s = 2 }
# enter = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository
from support.language_client import LanguageClient

LINE, TYPED_TEXT = "limit = compute()", " + EXTRA"


def list_buffer_texts():
    """Return the committed text, and the buffer's text after each key."""
    prefixes = [TYPED_TEXT[: count + 1] for count in range(len(TYPED_TEXT))]
    if "enter" in sys.argv:
        texts = [f"{LINE}\n{prefix}" for prefix in prefixes]
        return (f"{LINE}\n", texts) if IS_CONTROL else (LINE, [f"{LINE}\n", *texts])
    if IS_CONTROL:
        return f"{LINE}\n", [f"{LINE}{prefix}\n" for prefix in prefixes]
    return f"{LINE}\n", [LINE, *(LINE + prefix for prefix in prefixes)]


def compute_results():
    committed_text, buffer_texts = list_buffer_texts()
    owner = create_repository("owner", {"a.py": committed_text})
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="Run the tests")
    editor = LanguageClient(owner, "a.py")

    def type_and_save():
        for text in buffer_texts:
            editor.replace_buffer(text)
        editor.save_buffer()

    owner.run_shell_call("sleep 0.1", type_and_save)
    *earlier_lines, prefix = editor.text[: editor.text.index("EXTRA")].split("\n")
    blame = owner.run_json("blame", f"a.py:{len(earlier_lines) + 1}:{len(prefix) + 1}")
    return (
        ("user", "exact", "Typed in editor by user."),
        (blame["author"], blame["certainty"], blame["messages"][-1]["text"]),
    )


run_comparison(compute_results)
