"""In a clone made with --filter=tree:0, an edit and `git add` make every later scan, command and
sync fail.
"""

from support.case import IS_CONTROL, ROOT, run_check
from support.directories import Directory, clone_repository, create_old_repository, start_cluster


def run_commands():
    cluster = start_cluster()
    source = create_old_repository("source", {"library/rates.py": "RATE = 0\n"})
    source.run_shell(
        "for rate in 1 2 3; do echo RATE = $rate > library/rates.py; git commit -qam $rate; done"
    )
    checkout = clone_repository(
        source, "checkout", "--filter=blob:none" if IS_CONTROL else "--filter=tree:0"
    )
    checkout.run_shell("cdg init --thread shop/task; cdg sync")
    checkout.send_hook("UserPromptSubmit", prompt="Rename the value")
    checkout.run_shell_call("sed -i s/value_7/total_7/ app.py && git add app.py")
    checkout.run_shell("git commit -qm rename; echo 'later = 1' >> app.py")
    results = [
        checkout.run_shell(f"cdg {command}", check=False)
        for command in ("sync", "status", "log", "sync")
    ]
    cluster.run_command("clone", "shop/task", ROOT / "reader")
    text = Directory("reader").read_file("app.py")
    statuses, is_uploaded = (
        [result.returncode for result in results],
        "total_7" in text and "later" in text,
    )
    return (
        is_uploaded and not any(statuses),
        "exit statuses [0, 0, 0, 0], both edits uploaded",
        f"exit statuses {statuses}, uploaded={is_uploaded} {results[-1].stderr.strip()}",
    )


run_check(run_commands)
