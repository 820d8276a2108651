"""Renaming a file that has conflict markers must not record the text of another file in it."""

from support.case import IS_CONTROL, run_check
from support.directories import SOURCE_TEXT, create_fork, create_shared_checkouts, sync_directories


def check_renamed_file():
    owner, guest = create_shared_checkouts({"tax.py": SOURCE_TEXT.replace("value", "tax")})
    fork = create_fork(owner, "subagent")
    for directory, name in ((owner, "main"), (fork, "fork")):
        directory.replace_text("tax.py", "compute(9)", f"{name}_tax(9)")
        if not IS_CONTROL:
            directory.replace_text("app.py", "compute(5)", f"{name}_value(5)")
    owner.run_shell("cdg merge subagent --markers", check=False)
    assert "<<<<<<<" in owner.read_file("tax.py"), "the merge wrote no markers"
    owner.run_shell("git mv tax.py vat.py")
    sync_directories(owner, guest)
    text = guest.read_file("vat.py") or guest.read_file("tax.py")
    is_correct = "tax_9 =" in text and "value_" not in text
    return (
        is_correct,
        "line 9 of the guest's file starts with 'tax_9 ='",
        repr(text.splitlines()[8]),
    )


run_check(check_renamed_file)
