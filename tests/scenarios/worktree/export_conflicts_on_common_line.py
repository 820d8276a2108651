"""An export must merge changes to distant lines.

The thread has `    return None` at line 4 for one scan, and replaces it. A teammate's new function
at the end of the file has that line too. --control gives
the teammate another line.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, THREAD, clone_repository, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}; git branch release")
    teammate = clone_repository(owner, "teammate", "-b release")
    result = "0" if IS_CONTROL else "None"
    teammate.write_file("app.py", f"{SOURCE_TEXT}def find_user():\n    return {result}\n")
    teammate.run_shell("git commit -qam user; git push -q")
    owner.send_hook("UserPromptSubmit", prompt="Add a price")
    owner.run_edit_call("app.py", "value_3 ", "def get_price():\n    return None\nvalue_3 ")
    owner.run_edit_call("app.py", "return None", "return 12")
    return 0, owner.run_shell("cdg export git -b release", check=False).returncode


run_comparison(compute_results)
