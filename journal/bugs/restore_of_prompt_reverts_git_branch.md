# Undoing the first prompt after `git switch` writes the previous git branch's files
- Status: open
- Scripts: `restore_of_prompt_reverts_git_branch`
- Finder: a model that tested checkouts
- Symptom: Undoing the first prompt after `git switch` writes the previous git branch's files.
- Cause: The branch and git's change are recorded only at the first edit, so the history has the prompt before the switch. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/restore_of_prompt_reverts_git_branch.py`, an expected failure
