"""An export must keep a teammate's commit after a merge that was resolved and then aborted.

--control omits the resolution.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, clone_repository, create_repository


def compute_results():
    checkout = create_repository("checkout")
    teammate = clone_repository(checkout, "teammate")
    teammate.replace_text("app.py", "value_5 ", "price ")
    teammate.replace_text("app.py", "value_25 ", "teammate_fix ")
    teammate.run_shell("git commit -qam teammate")
    checkout.run_shell(f"git fetch -q {teammate.root} main:review; cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Rename the value")
    checkout.run_edit_call("app.py", "value_5 ", "cost ")
    checkout.run_shell_call("git commit -qam rename; git merge review || true")
    if not IS_CONTROL:
        text = checkout.read_file("app.py")
        markers = text[text.index("<<<<<<<") : text.index("value_6 ")]
        checkout.run_edit_call("app.py", markers, "price = compute(5)\n")
        checkout.run_shell_call("git add app.py")
    checkout.run_shell_call("git merge --abort")
    checkout.run_edit_call("app.py", "cost ", "price ")
    checkout.run_shell("cdg export git -b review")
    exported_text = checkout.run_shell("git show review:app.py").stdout
    return {"has_teammate_fix": True}, {"has_teammate_fix": "teammate_fix" in exported_text}


run_comparison(compute_results)
