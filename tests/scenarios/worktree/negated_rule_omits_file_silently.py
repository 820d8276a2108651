"""A file that a new `!` rule admits must be recorded, or named by `cdg status`.

The control commits the `!` rule before the thread starts.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import create_old_repository


def check_behavior():
    rules = "*.csv\n!rates.csv\n"
    owner = create_old_repository("owner", {".gitignore": rules if IS_CONTROL else "*.csv\n"})
    owner.run_shell("cdg init --thread shop/task")
    owner.send_hook("UserPromptSubmit", prompt="Add the table of rates")
    owner.run_write_call(".gitignore", rules)
    owner.run_write_call("rates.csv", "country,rate\nCH,8.1\n")
    assert "?? rates.csv" in owner.run_shell("git status -s").stdout
    is_recorded = owner.run_shell("cdg show HEAD:rates.csv", check=False).returncode == 0
    output = owner.run_shell("cdg status 2>&1; cdg export git 2>&1").stdout
    return (
        is_recorded or "rates.csv" in output,
        "rates.csv recorded or named",
        f"{is_recorded=}, {output!r}",
    )


run_check(check_behavior)
