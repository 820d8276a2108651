"""A line that a stale save writes again keeps its prompt, although it was concurrent with a rename.

--control syncs the owner before its rename.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, clone_repository, create_shared_checkouts, sync_directories

PROMPT = "Add the discount"


def check_prompt():
    owner, guest = create_shared_checkouts()
    author = clone_repository(owner, "author")
    author.run_shell(f"cdg clone {THREAD} .")
    author.send_hook("UserPromptSubmit", prompt=PROMPT)
    author.run_edit_call("app.py", "value_5 =", "DISCOUNT = compute_discount(customer)\nvalue_5 =")
    sync_directories(author, guest)
    buffer_text = guest.read_file("app.py")
    if IS_CONTROL:
        sync_directories(owner)
    owner.run_shell("mv app.py moved.py; echo 'import moved' > app.py")
    sync_directories(owner, guest)
    guest.write_file("app.py", buffer_text)
    guest.run_shell("cdg resolve app.py")
    blame = guest.run_shell("cdg blame app.py:5:5").stdout
    return PROMPT in blame, f"the prompt {PROMPT!r}", blame


run_check(check_prompt)
