"""An agent's edit is attributed to git, as `exact`, if the same call commits it and the reflog
has no "commit:" entry.

Arguments: `disabled` sets core.logAllRefUpdates=false, `merge` makes the commit that concludes a
merge.
"""

import sys
import time

from support.case import IS_CONTROL, run_check
from support.directories import create_old_repository


def blame_committed_edit():
    checkout = create_old_repository("checkout")
    if "merge" in sys.argv:
        checkout.run_shell(
            "git switch -qc feature; echo 'FEE = 1' > fees.py; git add -A; git commit -qm fee; "
            "git switch -q main"
        )
    elif not IS_CONTROL:
        checkout.run_shell("git config core.logAllRefUpdates false; rm -r .git/logs")
    checkout.run_shell("cdg init --thread shop/task")
    checkout.send_hook("UserPromptSubmit", prompt="Add the fee")
    if "merge" in sys.argv:
        checkout.run_shell_call(
            "git merge -q --no-ff feature " + ("--no-edit" if IS_CONTROL else "--no-commit")
        )
    time.sleep(1)
    checkout.run_shell_call(
        "sed -i 's/^value_7 .*/total_with_fee = add_fee(7)/' app.py && git commit -qam change"
    )
    blame = checkout.read_json("cdg blame app.py:7:1")
    texts = [message["text"][:30] for message in blame["messages"]]
    return (
        "Add the fee" in texts,
        "the prompt 'Add the fee'",
        f"author={blame['author']} certainty={blame['certainty']} messages={texts}",
    )


run_check(blame_committed_edit)
