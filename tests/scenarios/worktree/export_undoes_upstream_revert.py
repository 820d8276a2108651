"""An export must not bring back a pulled commit that a teammate has reverted since."""

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, clone_repository, create_repository


def check_exported_commit():
    checkout = create_repository("checkout")
    teammate = clone_repository(checkout, "teammate")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    teammate.replace_text("app.py", "compute(10)", "faulty_rate(10)")
    teammate.run_shell("git commit -qam 'Change the rate'")
    checkout.run_shell("git pull -q ../teammate main; cdg status")
    line_number = 25 if IS_CONTROL else 11
    checkout.replace_text("app.py", f"compute({line_number})", f"round_total({line_number})")
    teammate.run_shell("git revert --no-edit HEAD")
    checkout.run_shell("git fetch -q ../teammate main:review")
    export = checkout.run_shell("cdg export git -b review", check=False)
    has_reverted_line = "faulty_rate" in checkout.run_shell("git show review:app.py").stdout
    return (
        not has_reverted_line,
        "branch review lacks the reverted line",
        f"has_reverted_line={has_reverted_line}, exit status {export.returncode}",
    )


run_check(check_exported_commit)
