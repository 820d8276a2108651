# Returning to a git branch undoes a guest's acknowledged deletions
- Status: open
- Scripts: `git_branch_return_undoes_deletions`
- Finder: a model that tested checkouts
- Symptom: Returning to a git branch undoes a guest's acknowledged deletions.
- Cause: `return_to_branch` resets the base to the version at which the directory left, so all that the disk has gained since is inserted again. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/git_branch_return_undoes_deletions.py`, an expected failure
