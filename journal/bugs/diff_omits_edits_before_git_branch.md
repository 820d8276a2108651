# After `git switch -c`, `cdg diff` lacks the earlier edits
- Status: open
- Scripts: `diff_omits_edits_before_git_branch`
- Finder: a model that tested checkouts
- Symptom: After `git switch -c`, `cdg diff` lacks the earlier edits.
- Cause: The base is any fork marker of the current branch, including that of a branch which cdg created by itself. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/diff_omits_edits_before_git_branch.py`, an expected failure
