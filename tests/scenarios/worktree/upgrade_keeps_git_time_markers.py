"""An upgrade removes what release 0.3.1 left in `.git`, and records what that release had spooled.

The old release has spooled an agent's `git restore` and edit, and a person then stashes.
--control stays on the current release.
"""

# /// cases
# default = { duration_s = 2, needs = ["0.3.1"] }
# ///

import time

from support.case import IS_CONTROL, require_trigger, run_comparison
from support.directories import SOURCE_TEXT, THREAD, create_repository
from support.releases import select_release


def compute_results():
    if not IS_CONTROL:
        select_release("0.3.1")
    checkout = create_repository("checkout")

    def list_markers():
        config_time = (checkout.root / ".git/config").stat().st_mtime
        paths = checkout.run_shell("find .git/cdg -name index_links -o -name '*_git_time'").stdout
        return paths.split() + ["a future date"] * (config_time > time.time())

    checkout.run_shell(f"cdg init --thread {THREAD}; echo first >> app.py; cdg status")
    checkout.run_shell_call("git restore app.py; echo second >> app.py")
    require_trigger(IS_CONTROL or len(list_markers()) > 2, "release 0.3.1 has left no markers")
    select_release("current")
    # Earlier changes count as received after an upgrade, so undoing them is held.
    texts = [checkout.run_shell("cdg show WORKTREE:app.py").stdout]
    markers = list_markers()
    texts.append(checkout.run_shell("git stash -q; cdg show WORKTREE:app.py").stdout)
    author = checkout.read_json("cdg blame app.py:1:1")["author"]
    return ([], [SOURCE_TEXT + "second\n", SOURCE_TEXT], "git"), (markers, texts, author)


run_comparison(compute_results)
