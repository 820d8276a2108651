"""A file must be recorded on a git branch that lacks its filter attribute.

--control stays on the branch that has the attribute.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import Directory


def compute_results():
    directory = Directory("checkout")
    directory.write_file("app.py", "first\n")
    directory.run_shell(
        "git init -qb main; git add -A; git commit -qm first; git checkout -qb filtered;"
        "git config filter.shift.clean 'tr a-z b-za'; git config filter.shift.smudge 'tr b-za a-z';"
        "echo 'app.py filter=shift' > .gitattributes; git add --renormalize .; git add -A;"
        "git commit -qm second; cdg init --thread web/task"
    )
    if not IS_CONTROL:
        directory.run_shell("git checkout -q main; cdg status")
    old_text = directory.run_shell("cdg show HEAD:app.py", check=False).stdout
    directory.run_shell("echo second >> app.py; cdg status")
    new_text = directory.run_shell("cdg show HEAD:app.py", check=False).stdout
    return {"is_recorded": True}, {"is_recorded": new_text != old_text}


run_comparison(compute_results)
