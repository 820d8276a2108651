# An edit followed by `git add` counts as git's change, and detaches the guests
- Status: open
- Scripts: `edit_before_git_add_counts_as_git_change`
- Finder: a model that tested checkouts
- Symptom: An edit followed by `git add` counts as git's change, and detaches the guests.
- Cause: Any change of the index starts a search for a git source, which accepts `HEAD` if the saved file is closer to it. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/edit_before_git_add_counts_as_git_change.py`, an expected failure
