"""If the old text has curly quotes, Claude Code's Edit writes curly quotes for the straight ones
of its input. The new line has no cause.
"""

from support.case import IS_CONTROL, run_check
from support.directories import create_old_repository

OLD_TEXT = "It's the start page."
NEW_TEXT = OLD_TEXT + "\nDon't forget the welcome banner."


def blame_new_line():
    def format_file(text):
        return (text if IS_CONTROL else text.replace("'", "\u2019")) + "\nEnd.\n"

    checkout = create_old_repository("checkout", {"guide.md": format_file(OLD_TEXT)})
    checkout.run_shell("cdg init --thread shop/task")
    checkout.send_hook("UserPromptSubmit", prompt="Mention the banner")
    checkout.write_file("../edited.md", format_file(NEW_TEXT))
    checkout.run_tool_call(
        "Edit",
        {
            "file_path": str(checkout.root / "guide.md"),
            "old_string": OLD_TEXT,
            "new_string": NEW_TEXT,
        },
        lambda: checkout.run_shell("cp ../edited.md guide.md"),
    )
    blame = checkout.read_json("cdg blame guide.md:2:8")
    texts = [message["text"][:30] for message in blame["messages"]]
    return (
        "Mention the banner" in texts,
        "the prompt 'Mention the banner'",
        f"author={blame['author']} certainty={blame['certainty']} messages={texts}",
    )


run_check(blame_new_line)
