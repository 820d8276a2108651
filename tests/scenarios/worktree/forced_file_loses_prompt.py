"""A file that one shell call creates and adds with `git add -f` is caused by that call.

Its ignored directory exists already. --control omits that directory's earlier file.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    checkout = create_repository("checkout", {".gitignore": "vendor/\n"})
    checkout.run_shell(f"cdg init --thread {THREAD}")
    if not IS_CONTROL:
        checkout.write_file("vendor/cache.bin", "ignored\n")
    checkout.send_hook("UserPromptSubmit", prompt="Add the patch")
    checkout.run_shell_call(
        "mkdir -p vendor; echo 'is_patched = 1' > vendor/new.py; git add -f vendor/new.py"
    )
    blame = checkout.run_shell("cdg blame vendor/new.py:1").stdout
    checkout.run_shell(f"cdg restore --source {checkout.find_message_id('Add the patch')} .")
    return {"has_prompt": True, "is_undone": True}, {
        "has_prompt": "Add the patch" in blame,
        "is_undone": checkout.read_file("vendor/new.py") is None,
    }


run_comparison(compute_results)
