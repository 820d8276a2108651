"""An untracked file that predates the thread must stay private if a call that names it is denied
while the file is elsewhere. --control omits the call.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster, checkout = start_cluster(), create_repository("checkout")
    checkout.write_file("notes.txt", f"{SECRET}\n")
    checkout.run_shell(f"cdg init --thread {THREAD}; mv notes.txt ..; cdg status")
    if not IS_CONTROL:
        tool_input = {"file_path": str(checkout.root / "notes.txt"), "content": "new\n"}
        checkout.send_hook("UserPromptSubmit", prompt="Write the notes")
        checkout.send_hook("PreToolUse", tool_name="Write", tool_use_id="1", tool_input=tool_input)
        checkout.send_hook("Stop")
    checkout.run_shell("cp ../notes.txt .; cdg sync")
    return ["app.py"], sorted(read_cluster_files(cluster))


run_comparison(compute_results)
