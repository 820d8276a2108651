"""A shell call that names a fork is the cause only of its own changes there, and leaks no input.

--control omits the denied call.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_fork, create_repository


def compute_results():
    names = ["entered", "named", "typed", "denied"]
    owner = create_repository("owner", {".gitignore": "key\n"} | dict.fromkeys(names, "old\n"))
    owner.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(owner, "fork")
    owner.send_hook("UserPromptSubmit", prompt="Update the fork")
    owner.run_shell_call(f"cd ../fork && echo first > entered && printf {SECRET} | dd of=key")

    def write_files():
        fork.write_file("typed", "by a person\n")
        fork.run_shell("cdg status; echo second > named")

    owner.run_tool_call("Bash", {"command": "generate ../fork/named"}, write_files)
    if not IS_CONTROL:
        tool_input = {"command": "generate ../fork/denied"}
        owner.send_hook("PreToolUse", tool_name="Bash", tool_use_id="no", tool_input=tool_input)
    owner.send_hook("Stop")
    fork.write_file("denied", "by a person, later\n")
    owner.run_shell("cdg merge fork")
    linked_names = [
        name for name in names if "Update the" in owner.run_shell(f"cdg blame {name}:1:1").stdout
    ]
    return (names[:2], False), (linked_names, SECRET in owner.run_shell("cdg log --json").stdout)


run_comparison(compute_results)
