"""A fork's edit of a file that git tracks must be merged, even if an ignore rule matches the
file.
"""

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_fork, create_repository

# A default rule matches the first path, and .gitignore the second.
PATHS = (
    ["settings.development", "library/client.js"]
    if IS_CONTROL
    else [".env.development", "vendor/client.js"]
)


def check_merged_edits():
    checkout = create_repository(
        "checkout",
        {".gitignore": "vendor/\n", **{path: "port=8080\n" for path in PATHS}},
        add_options="--force",
    )
    checkout.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(checkout, "subagent")
    fork.send_hook("UserPromptSubmit", prompt="Change the port to 9090")
    fork.run_edit_call("app.py", "compute(5)", "compute(9090)")
    for path in PATHS:
        fork.run_edit_call(path, "port=8080", "port=9090")
    merge = checkout.run_shell("cdg merge subagent", check=False)
    missing_paths = [path for path in ["app.py", *PATHS] if "9090" not in checkout.read_file(path)]
    warnings = checkout.read_json("cdg status")["warnings"]
    actual = (
        f"missing={missing_paths}, exit status {merge.returncode}, output "
        f"{merge.stdout + merge.stderr!r}, warnings={warnings}"
    )
    return not missing_paths, "all three edits are merged", actual


run_check(check_merged_edits)
