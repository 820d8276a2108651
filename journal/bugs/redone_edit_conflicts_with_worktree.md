# An undone edit conflicts with a worktree
- Status: open
- Kind: wrong answers
- Known issue: If an edit or a rename is undone before a commit, merging a worktree of that commit that changes the same text gives a false conflict, with mixed text or without the worktree's edit
- Advice: Resolve the listed conflict
- Scripts: `redone_edit_conflicts_with_worktree`
- Finder: a model that checked the repairs
- Symptom: The owner writes `limit = 1`, tries 7, returns to 1 and commits. Merging a worktree of that commit that sets 2 gives 12 or 21, with a conflict. No release has this bug.
- Cause: From reading the code: `find_committed_version` takes the earliest version that equals the commit, which precedes the undone edit.
- Fix: none attempted. That choice stays, because the bugs that it fixes are silent.
- Test: the scenario of the same name, an expected failure
