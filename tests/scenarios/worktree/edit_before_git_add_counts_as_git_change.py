"""An agent's edit followed by `git add` is an ordinary edit, and must reach a guest."""

from support.case import IS_CONTROL, run_check
from support.directories import create_shared_checkouts, sync_directories


def check_shared_edit():
    owner, guest = create_shared_checkouts()
    owner.send_hook("UserPromptSubmit", prompt="Debug and fix the rate")
    owner.run_edit_call("app.py", "value_3 =", "print_debug_state()\nvalue_3 =")
    sync_directories(owner, guest)
    command = "sed -i '/print_debug_state/d; s/compute(20)/fixed_rate(20)/' app.py"
    owner.run_shell_call(command if IS_CONTROL else f"{command} && git add app.py")
    sync_directories(owner, guest)
    has_edit, departure = (
        "fixed_rate" in guest.read_file("app.py"),
        guest.read_json("cdg status")["departure"],
    )
    import_count = owner.run_shell("cdg log --oneline").stdout.count("Imported from git commit")
    return (
        has_edit and not departure,
        "the guest has the edit and stays on main",
        f"has_edit={has_edit}, departure={departure}, import_count={import_count}",
    )


run_check(check_shared_edit)
