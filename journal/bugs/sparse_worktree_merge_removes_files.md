# Merging a sparse worktree removed files outside its cone
- Status: fixed
- Scripts: `sparse_worktree_merge_removes_files`
- Finder: a model that checked the fixes of merges
- Symptom: Files that were committed during the thread, and were outside the worktree's cone, were recorded as removed.
- Cause: A regression of [the worktree's start version](../worktree-start-version.md). The version's files entered the file index after the absent files had been taken out, and the cached rules did not repeat that.
- Fix: Updating the index invalidates the rules.
- Test: the scenario
- Scenario: keep
