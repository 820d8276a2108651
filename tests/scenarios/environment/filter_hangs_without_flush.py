"""cdg passes GIT_FLUSH=0 to git's filters. One that queries `git check-attr --stdin`, as
git-annex does, never gets its answer.

The argument `annex` uses the git-annex on $PATH in place of a minimal filter.
"""

import sys

from support.case import IS_CONTROL, ROOT, run_check
from support.directories import create_old_repository

FILTER_SCRIPT = """coproc git check-attr --stdin text
echo "$1" >&"${COPROC[1]}"
read -r answer <&"${COPROC[0]}"
cat
"""


def record_edit():
    checkout, prefix = create_old_repository("checkout"), "env -u GIT_FLUSH " if IS_CONTROL else ""
    if "annex" in sys.argv:
        checkout.run_shell(
            f"git annex init; git config filter.annex.process '{prefix}git-annex filter-process'"
        )
    else:
        (ROOT / "filter.sh").write_text(FILTER_SCRIPT)
        checkout.run_shell(
            "echo '* filter=lookup' > .git/info/attributes; git config filter.lookup.clean "
            f"'{prefix}bash {ROOT}/filter.sh %f'"
        )
    checkout.run_shell(
        "echo 'first = 1' >> app.py; timeout 15 git commit -qam first; sleep 1.1; git status"
    )
    result = checkout.run_shell(
        "timeout 20 sh -ec 'cdg init --thread shop/task; echo second = 2 >> app.py; cdg diff'",
        check=False,
    )
    return (
        "+second = 2" in result.stdout,
        "`cdg diff` prints the edit",
        f"exit status {result.returncode} (124 is a timeout of 20 s)",
    )


run_check(record_edit)
