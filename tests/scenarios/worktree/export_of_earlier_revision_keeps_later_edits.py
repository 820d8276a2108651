"""An export of a revision must not report a commit that has the thread's later edits.

After an export of HEAD, an export of an earlier revision to the same branch must fail.
--control omits the first export.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="First change")
    owner.run_edit_call("app.py", "compute(3)", "correct(3)")
    owner.send_hook("UserPromptSubmit", prompt="Second change")
    owner.run_edit_call("app.py", "compute(15)", "faulty(15)")
    if not IS_CONTROL:
        owner.run_shell("cdg export git")
    revision = owner.find_message_id("Second change")
    is_exported = owner.run_shell(f"cdg export git {revision}", check=False).returncode == 0
    return 0, is_exported * owner.run_shell(f"git show cdg/{THREAD}:app.py").stdout.count("faulty")


run_comparison(compute_results)
