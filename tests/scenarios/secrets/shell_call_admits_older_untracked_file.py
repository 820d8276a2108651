"""A shell call must not admit an untracked file that predates the thread.

An agent's formatter run touches an older untracked file without naming it. Claude Code lists it
in `bashEditDiff.changedFiles`, and the whole file is uploaded. --control omits that list.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    owner = create_repository("owner")
    owner.write_file("private.py", f"KEY = '{SECRET}' \n")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="Remove trailing spaces")
    command = "sed -i 's/ *$//' *.py"
    call = {"tool_name": "Bash", "tool_use_id": "call-1", "tool_input": {"command": command}}
    owner.send_hook("PreToolUse", **call)
    owner.run_shell(command)
    response = {"bashEditDiff": {"changedFiles": [f"{owner.root}/private.py"]}}
    owner.send_hook("PostToolUse", **call, tool_response={} if IS_CONTROL else response)
    owner.run_shell("cdg sync")
    return ["app.py"], sorted(read_cluster_files(cluster))


run_comparison(compute_results)
