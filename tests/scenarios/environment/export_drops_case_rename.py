"""With core.ignoreCase=true, `cdg export git` omits a rename that changes only letter case."""

from support.case import IS_CONTROL, run_check
from support.directories import create_old_repository


def export_rename():
    checkout = create_old_repository(
        "checkout", {"button.js": "export const size = 1\n", "main.js": "import './button.js'\n"}
    )
    checkout.run_shell(f"git config core.ignoreCase {not IS_CONTROL}; cdg init --thread shop/task")
    checkout.run_shell("git mv button.js Button.js; sed -i s/button/Button/ main.js")
    assert "button.js => Button.js" in checkout.run_shell("cdg diff --stat").stdout
    checkout.run_shell("cdg export git -b exported")
    expected, actual = (
        ["Button.js", "app.py", "main.js"],
        checkout.run_shell("git ls-tree --name-only exported").stdout.split(),
    )
    return (
        actual == expected,
        expected,
        f"{actual}, main.js is {checkout.run_shell('git show exported:main.js').stdout!r}",
    )


run_check(export_rename)
