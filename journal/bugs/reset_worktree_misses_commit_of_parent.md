# A worktree that has reset its commit does not get it back by a merge
- Status: fixed
- Scripts: `reset_worktree_misses_commit_of_parent`
- Finder: a model that fixed merges, with a comparison of the old and the new binary
- Symptom: A worktree of a commit of the thread runs `git reset --hard HEAD~` and `cdg merge main`. If `main` has no delta after the committed version, not even a message, nothing is merged.
- Cause: The worktree's branch started at the head of `main`, so it contained all of `main`.
- Fix: The branch starts at the parents of the commit's record, so `main` always has a delta that it lacks.
- Test: the scenario
- Scenario: keep
