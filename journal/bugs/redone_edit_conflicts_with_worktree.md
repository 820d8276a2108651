# An undone edit conflicts with a worktree
- Status: fixed
- Scripts: `redone_edit_conflicts_with_worktree`
- Finder: a model that checked the repairs
- Symptom: The owner writes `limit = 1`, tries 7, returns to 1 and commits. Merging a worktree of that commit that sets 2 gives 12 or 21, with a conflict. No release has this bug.
- Cause: A search by content took the earliest version that equalled the commit, which preceded the undone edit.
- Fix: The branch [starts at the recorded version](../worktree-start-version.md). The record of the commit follows the undone edit.
- Test: the scenario
