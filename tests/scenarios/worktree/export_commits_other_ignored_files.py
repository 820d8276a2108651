"""An export must leave out a key file that git ignores and does not track.

`exclude`: the rule is in `.git/info/exclude`. `nested`: it is `*` in
the directory's own `.gitignore`. --control puts it in the root's `.gitignore`.
"""

# /// cases
# exclude = { duration_s = 2 }
# nested = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository

COMMANDS = {"exclude": "echo keys/ >> .git/info/exclude", "nested": "echo '*' > keys/.gitignore"}


def compute_results(variant):
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.write_file("keys/deploy.key", SECRET)
    owner.run_shell("echo 'run()' >> app.py; cdg status")
    owner.run_shell("echo keys/ > .gitignore" if IS_CONTROL else COMMANDS[variant])
    owner.run_shell("cdg export git -b review")
    return "", owner.run_shell("git ls-tree -r --name-only review keys").stdout


run_comparison(compute_results, sys.argv[1])
