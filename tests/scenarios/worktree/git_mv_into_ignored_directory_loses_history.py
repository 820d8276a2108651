"""`git mv` into an existing ignored directory must be a rename, which keeps prompts and edits.

--control omits the directory's earlier file.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts({".gitignore": "vendor/\n"})
    if not IS_CONTROL:
        owner.write_file("vendor/cache.bin", "ignored\n")
    owner.send_hook("UserPromptSubmit", prompt="Add the timeout")
    owner.run_edit_call("app.py", "value_3 ", "timeout_seconds = read_timeout()\nvalue_3 ")
    sync_directories(owner, guest)
    guest.replace_text("app.py", "value_25 ", "GUEST_WORK = 1\nvalue_25 ")
    owner.run_shell("mkdir -p vendor; git mv app.py vendor/app.py")
    sync_directories(owner, guest, owner)
    blame = owner.run_shell("cdg blame vendor/app.py:3").stdout
    print(blame)
    return {"has_prompt": True, "has_edit": True, "has_old_path": False}, {
        "has_prompt": "Add the timeout" in blame,
        "has_edit": "GUEST_WORK" in owner.read_file("vendor/app.py"),
        "has_old_path": owner.read_file("app.py") is not None,
    }


run_comparison(compute_results)
