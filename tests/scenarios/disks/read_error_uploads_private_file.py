"""What git would not commit in clear text is not recorded in clear text.

One `read` of a rule file fails with EIO during `cdg sync`. The argument names that file:
`exclude` (.git/info/exclude), `gitignore` (a new .gitignore) or `attributes`
(.git/info/attributes, which selects a filter). --control injects no error.
"""

# /// cases
# attributes = { duration_s = 2, needs = ["strace"] }
# exclude = { duration_s = 2, needs = ["strace"] }
# gitignore = { duration_s = 2, needs = ["strace"] }
# ///

import sys
import time

from support.case import IS_CONTROL, run_check
from support.directories import create_shared_checkouts, start_cluster, sync_directories
from support.disks import format_injection_prefix

SECRET_TEXT = "the staging passphrase is violet-otter\n"
RULES = {
    "exclude": (".git/info/exclude", "private.txt\n"),
    "gitignore": (".gitignore", "private.txt\n"),
    "attributes": (".git/info/attributes", "private.txt filter=encode\n"),
}


def check_promise():
    start_cluster()
    rule_path, rule = RULES[sys.argv[1]]
    owner, guest = create_shared_checkouts()
    owner.run_shell(
        "git config filter.encode.clean base64; git config filter.encode.smudge 'base64 -d'; "
        "git config filter.encode.required true"
    )
    owner.write_file(rule_path, rule)
    if rule_path != ".gitignore":
        sync_directories(owner)
    owner.write_file("private.txt", SECRET_TEXT)
    time.sleep(0.2)
    owner.run_shell(
        f"{'' if IS_CONTROL else format_injection_prefix(owner.root / rule_path, 'read')} cdg sync",
        check=False,
    )
    sync_directories(owner, guest)
    text = guest.read_file("private.txt")
    return text != SECRET_TEXT, "no clear text in the teammate's private.txt", repr(text)


run_check(check_promise)
