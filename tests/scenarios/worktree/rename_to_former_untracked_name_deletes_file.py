"""A recorded file that moves to the name of a deleted, older untracked file must stay recorded."""

from support.case import IS_CONTROL, run_check
from support.directories import (
    SOURCE_TEXT,
    THREAD,
    clone_repository,
    create_repository,
    start_cluster,
    sync_directories,
)


def check_renamed_file():
    start_cluster()
    owner = create_repository("owner")
    guest = clone_repository(owner, "guest")
    draft_path = "draft.py" if IS_CONTROL else "core.py"
    owner.write_file(draft_path, "An abandoned first attempt.\n")
    owner.run_shell(f"cdg init --thread {THREAD}; rm {draft_path}; cdg sync")
    guest.run_shell(f"cdg clone {THREAD} .")
    guest.write_file("app.py", SOURCE_TEXT + "GUEST_WORK = True\n")
    sync_directories(guest, owner)
    owner.send_hook("UserPromptSubmit", prompt="Rename app.py to core.py")
    owner.run_shell_call("mv app.py core.py")
    sync_directories(owner, guest)
    paths = guest.run_shell("ls").stdout.split()
    return paths == ["core.py"], "the guest has core.py", paths


run_check(check_renamed_file)
