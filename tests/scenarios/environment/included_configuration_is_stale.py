"""A core.excludesFile that is set in an included git configuration file is not applied, so an
ignored file is uploaded.
"""

from support.case import IS_CONTROL, ROOT, run_check
from support.directories import Directory, create_old_repository, start_cluster


def create_ignored_file():
    cluster = start_cluster()
    checkout = create_old_repository("checkout")
    checkout.run_shell(
        "touch ~/work.gitconfig; git config --global include.path ~/work.gitconfig; sleep 1; "
        "git status"
    )
    checkout.run_shell("cdg init --thread shop/task; cdg sync; cdg sync")
    location = "--global" if IS_CONTROL else "--file ~/work.gitconfig"
    checkout.run_shell(f"echo '*.key' > ~/ignore; git config {location} core.excludesFile ~/ignore")
    checkout.run_shell(
        "echo made-up-key > deploy.key; git check-ignore deploy.key; git status; cdg sync"
    )
    cluster.run_command("clone", "shop/task", ROOT / "reader")
    text = Directory("reader").read_file("deploy.key")
    return text is None, "a new replica has no deploy.key", f"its content is {text!r}"


run_check(create_ignored_file)
