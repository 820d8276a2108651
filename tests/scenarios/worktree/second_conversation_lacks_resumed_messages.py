"""After `cdg resume` in an enabled repository, each conversation must receive the messages.

The user clears the first conversation after one question. --control omits `cdg enable`.
"""

# /// cases
# default = { duration_s = 5 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import clone_repository, create_old_repository, start_cluster


def compute_results():
    start_cluster()
    author = create_old_repository("author")
    teammate = clone_repository(author, "teammate")
    author.run_shell("cdg init --thread shop/task")
    author.run_prompt("Raise the rate", lambda: author.run_edit_call("app.py", "(3)", "(300)"))
    author.run_shell("cdg sync")
    if not IS_CONTROL:
        teammate.run_shell("cdg enable --project shop")
    teammate.run_shell("cdg resume shop/task .")
    results = []
    for teammate.session in ["first", "second"]:
        output = teammate.send_hook("UserPromptSubmit", prompt="What is left to do?").stdout
        results.append("Raise the rate" in output)
        teammate.send_hook("Stop")
        teammate.send_hook("SessionEnd", reason="clear")
    return [True, True], results


run_comparison(compute_results)
