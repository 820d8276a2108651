"""The parent and its worktree each create one path, and no commit has the parent's file. The
merge's conflicts do not name the parent's prompt.
The control creates the parent's file after the worktree.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_old_repository, create_subagent_worktree

PROMPTS = ["PARENT_NOTES", "SUBAGENT_NOTES"]


def write_notes(directory, prompt):
    directory.send_hook("UserPromptSubmit", prompt=prompt)
    directory.run_write_call("notes.md", f"{prompt.lower()}\n")


def compute_results():
    owner = create_old_repository("owner")
    owner.run_shell(f"echo .claude >> .git/info/exclude; cdg init --thread {THREAD}")
    if not IS_CONTROL:
        write_notes(owner, PROMPTS[0])
    owner.send_hook("UserPromptSubmit", prompt="Delegate")
    owner.run_edit_call("app.py", "value_2 ", "committed ")
    owner.run_shell("git commit -qam work; cdg status")
    write_notes(create_subagent_worktree(owner, "task"), PROMPTS[1])
    if IS_CONTROL:
        write_notes(owner, PROMPTS[0])
    output = owner.run_shell("cdg merge task", check=False).stdout
    print(output)
    return PROMPTS, [prompt for prompt in PROMPTS if prompt in output]


run_comparison(compute_results)
