# A move during `git commit` is split
- Status: open
- Scripts: `move_during_git_commit_is_split`
- Finder: a model that tested the clients and checkouts
- Symptom: While git's index is locked, a move is recorded as a copy and a removal, so edits and comments do not follow it.
- Cause: The scan postpones removals while the index is locked, but records creations. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/move_during_git_commit_is_split.py`, an expected failure
