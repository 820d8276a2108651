"""Under core.autocrlf or text=auto, `git add` keeps CRLF in a file that was committed with it.
cdg converts every line.

Arguments: `fork` edits one line in a fork, `export` edits one line in the checkout and exports
it. `attributes` uses `* text=auto` in place of core.autocrlf=input.
"""

import sys

from support.case import IS_CONTROL, run_check
from support.directories import SOURCE_TEXT, Directory, create_old_repository


def edit_one_line():
    checkout = create_old_repository("checkout", {"Legacy.cs": SOURCE_TEXT.replace("\n", "\r\n")})
    if not IS_CONTROL:
        checkout.run_shell(
            "echo '* text=auto' > .gitattributes; git add .gitattributes; git commit -qm attributes"
            if "attributes" in sys.argv
            else "git config core.autocrlf input"
        )
    edit_command = "sed -i s/value_7/total_7/ Legacy.cs"
    expected = checkout.run_shell(
        f"{edit_command}; git add -A; git diff --cached --numstat; git reset -q --hard"
    ).stdout.split()
    assert expected == ["1", "1", "Legacy.cs"], expected
    checkout.run_shell("cdg init --thread shop/task")
    if "export" in sys.argv:
        checkout.run_shell(f"{edit_command}; cdg export git -b exported")
        actual = checkout.run_shell("git diff --numstat main exported").stdout.split()
        return actual == expected, f"numstat {expected}, as `git add` gives", f"numstat {actual}"
    checkout.run_shell("cdg fork ../fork")
    Directory("fork").run_shell(edit_command)
    checkout.run_shell("sed -i s/value_25/total_25/ Legacy.cs")
    status, crlf_count = (
        checkout.run_shell("cdg merge fork", check=False).returncode,
        checkout.read_file("Legacy.cs").count("\r\n"),
    )
    return (
        (status, crlf_count) == (0, 30),
        "edits of lines 7 and 25 merge with exit status 0 and keep 30 CRLF",
        f"exit status {status} and {crlf_count} CRLF",
    )


run_check(edit_one_line)
