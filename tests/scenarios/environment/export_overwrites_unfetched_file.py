"""In a clone made with --filter=blob:none, `cdg export git` takes a file whose blob is not
fetched for an absent file.
"""

from support.case import IS_CONTROL, run_check
from support.directories import clone_repository, create_old_repository


def export_thread():
    source = create_old_repository("source")
    checkout = clone_repository(source, "checkout", "" if IS_CONTROL else "--filter=blob:none")
    source.run_shell(
        "git switch -qc feature; echo 'def parse_price(): pass' > utilities.py; git add -A; "
        "git commit -qm teammate"
    )
    checkout.run_shell(
        "cdg init --thread shop/task; echo 'def format_date(): pass' > utilities.py; git fetch "
        "-q origin feature:feature"
    )
    status = checkout.run_shell("cdg export git -b feature", check=False).returncode
    text = checkout.run_shell("git show feature:utilities.py").stdout
    return (
        "parse_price" in text,
        "the branch keeps the teammate's parse_price",
        f"exit status {status}, utilities.py is {text!r}",
    )


run_check(export_thread)
