"""A restore must not write a line that neither its source nor the current file has.

A person adds a line while git hides the file, clears the flag and deletes the line again.
--control never sets the flag.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="Change the third value")
    owner.run_edit_call("app.py", "compute(3)", "agent(3)")
    if not IS_CONTROL:
        owner.run_shell("git update-index --assume-unchanged app.py")
    owner.run_shell("echo 'host = 1' >> app.py; cdg status")
    owner.run_shell("git update-index --no-assume-unchanged app.py; cdg status")
    owner.run_shell("sed -i /host/d app.py; cdg status")
    owner.run_shell(f"cdg restore --source {owner.find_message_id('Change the third')} app.py")
    return 0, owner.read_file("app.py").count("host")


run_comparison(compute_results)
