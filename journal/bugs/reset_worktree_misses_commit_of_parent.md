# A worktree that has reset its commit does not get it back by a merge
- Status: open
- Kind: wrong answers
- Known issue: After `git reset` drops the commit at which a worktree was created, `cdg merge main` there does not bring it back while `main` has no later delta
- Advice: Use `git merge`
- Scripts: `reset_worktree_misses_commit_of_parent`
- Finder: a model that fixed merges, with a comparison of the old and the new binary
- Symptom: A worktree of a commit of the thread runs `git reset --hard HEAD~` and `cdg merge main`. If `main` has no delta after the committed version, not even a message, nothing is merged.
- Cause: The worktree's branch [starts at that version](../worktree-start-version.md), so it contains all of `main`. This is a regression of that change. A commit from before the thread never came back.
- Fix: None. With any later delta on `main`, the merge restores the commit. The change stays, because the bugs that it fixed reverted edits in plain use.
- Test: the scenario, an expected failure
- Scenario: keep
