"""An export must not conflict with earlier exports of two forks that both added one line.

--control omits that line in the second fork.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository


def compute_results():
    parent = create_repository("parent")
    parent.run_shell(f"cdg init --thread {THREAD}")
    for name in ("first", "second"):
        fork = create_fork(parent, name)
        fork.write_file(f"{name}.py", f"{name} = 1\n")
        if name == "first" or not IS_CONTROL:
            fork.replace_text("app.py", "value_1 ", "import os\nvalue_1 ")
    parent.run_shell("cdg export git first; cdg export git second")
    parent.run_shell("cdg merge first; cdg merge second")
    parent.run_edit_call("app.py", "import os\n", "import os\nimport sys\n")
    error = parent.run_shell("cdg export git", check=False).stderr
    difference = parent.run_shell(f"git diff --name-status cdg/{THREAD} -- app.py").stdout
    return {"error": "", "difference": ""}, {"error": error, "difference": difference}


run_comparison(compute_results)
