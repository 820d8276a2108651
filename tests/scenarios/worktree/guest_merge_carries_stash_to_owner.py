"""A guest's `git stash` must not remove the owner's work when the guest returns and merges its
later edit.
"""

from support.case import IS_CONTROL, run_check
from support.directories import create_shared_checkouts, sync_directories


def check_owner_files():
    owner, guest = create_shared_checkouts({"README.md": "Instal the package.\n"})
    owner.replace_text("app.py", "value_2 =", "RETRY_COUNT = 3\nvalue_2 =")
    owner.write_file("retry.py", "def retry_request(request):\n    return request()\n")
    sync_directories(owner, guest)
    guest.run_shell("git switch -qc readme" if IS_CONTROL else "git stash -uq")
    guest.replace_text("README.md", "Instal ", "Install ")
    own_branch = guest.read_json("cdg sync")["branch"]
    assert own_branch != "main", "the guest did not leave branch main"
    # `cdg status` suggests both commands.
    guest.run_shell(f"cdg switch main; cdg merge {own_branch}", check=False)
    sync_directories(guest, owner)
    has_line, has_file = (
        "RETRY_COUNT" in owner.read_file("app.py"),
        owner.read_file("retry.py") is not None,
    )
    has_edit = "Install " in owner.read_file("README.md")
    expected = "the owner keeps its line and retry.py, and gets the guest's edit"
    return (
        has_line and has_file and has_edit,
        expected,
        f"has_line={has_line}, has_file={has_file}, has_edit={has_edit}",
    )


run_check(check_owner_files)
