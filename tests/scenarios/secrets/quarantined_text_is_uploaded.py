"""A directory must not upload the erased characters of a quarantined file until `cdg add`.

The author replaces the suffix of a key that a teammate redacts meanwhile, which quarantines `keys`.

`edit`: an agent's Edit call quotes the quarantined line. --control quotes another line.
`grep`: an agent's shell call searches the file for the erased text. --control searches for `B`.
`read`: an agent's shell call prints the file, which is not recorded. --control prints app.py.
`next_thread`: the line is copied to another file in the next thread. --control stays in the thread.
`prompt`: a prompt and a reply quote the line after it has left the disk. --control quotes `B`.
`committed`: the next thread imports a commit with the line. --control stays in the thread.
`restored`: an editor saves its outdated buffer after `cdg restore`. --control omits the restore.
"""

# /// cases
# committed = { duration_s = 3 }
# edit = { duration_s = 3 }
# grep = { duration_s = 3 }
# next_thread = { duration_s = 3 }
# prompt = { duration_s = 3 }
# read = { duration_s = 3 }
# restored = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    create_shared_checkouts,
    read_cluster_files,
    start_cluster,
    sync_directories,
)

LINE = f"KEY = '{SECRET}.Hn3cV8yDu5Ge'\n"


def compute_results(variant):
    cluster, thread = start_cluster(), THREAD
    author, redactor = create_shared_checkouts()
    author.write_file("keys", f"A = 1\n\nKEY = '{SECRET}.Xy12Zz99Lk77'\n\nB = 2\n")
    sync_directories(author, redactor)
    author.replace_text("keys", "Xy12Zz99Lk77", "Hn3cV8yDu5Ge")
    author.run_shell("cdg status")
    redactor.run_shell(f"cdg redact --text {SECRET}.Xy12Zz99Lk77")
    assert "quarantined" in author.run_shell("cdg sync", check=False).stderr
    buffer_text = author.read_file("keys")
    author.send_hook("UserPromptSubmit", prompt="Update the settings")
    if variant == "edit":
        line = "B = 2\n" if IS_CONTROL else LINE
        author.run_edit_call("keys", line, line + "C = 3\n")
    elif variant == "grep":
        author.run_shell_call(f"cd . && grep {'B' if IS_CONTROL else SECRET} ./keys")
    elif variant == "read":
        path = "app.py" if IS_CONTROL else "keys"
        call = {"tool_name": "Bash", "tool_use_id": "t1", "tool_input": {"command": f"cat {path}"}}
        author.send_hook("PreToolUse", **call)
        author.send_hook("PostToolUse", **call, tool_response={"stdout": author.read_file(path)})
    elif variant == "prompt":
        author.replace_text("keys", LINE, "")
        line = "B = 2" if IS_CONTROL else LINE
        author.send_hook("UserPromptSubmit", prompt=f"Explain {line.replace('KEY = ', '')}")
        author.send_hook("Stop", last_assistant_message=f"It starts with {line[7:-15]}")
    elif variant in ("next_thread", "committed"):
        if variant == "committed":
            author.run_shell("git add keys; git commit -qm keys")
        if not IS_CONTROL:
            thread = "shop/next"
            author.run_shell(f"cdg init --thread {thread}")
        author.run_shell("grep KEY keys >> app.py")
    else:
        if not IS_CONTROL:
            author.run_shell("cdg restore keys; cdg sync")
        author.write_file("keys", buffer_text + "C = 3\n")
    author.run_shell("cdg sync", check=False)
    texts = read_cluster_files(cluster, thread)
    texts["a message"] = "".join(cluster.read_messages(thread, "reader"))
    if variant == "committed":
        author.run_shell("cdg add keys app.py; cdg sync")
        assert read_cluster_files(cluster, thread)["keys"] == buffer_text
    return [], [name for name, text in texts.items() if SECRET in text]


run_comparison(compute_results, sys.argv[1])
