# Concurrent merges by path double the text that they restore
- Status: open
- Kind: wrong answers
- Known issue: If two RPC replicas at once merge a branch in which git removed lines, as by `git reset`, or by an edit of lines in which a worktree's commit differs from its parent, those lines are doubled
- Advice: Merge on one replica
- Scripts: `concurrent_path_merges_duplicate_text`
- Finder: a model that checked the fixes of merges
- Symptom: Two RPC replicas merge a worktree of an older commit, with no sync between. Each line that the worktree lacked then exists twice. The union of two equal merges differed from one in 9 of 57 random histories; a checked merge of the two differed in none. Working directories check what they receive, and keep one copy.
- Cause: Git's deletion is in the union and cannot be undone, so each merge inserts its own copy. RPC replicas do not check concurrent changes.
- Fix: A worktree of an older commit [starts at the recorded version](../worktree-start-version.md) and deletes nothing. Open (`reset`): where git does delete lines, each merge inserts its own copy. Both would have to insert characters with equal IDs, or a sync would have to write.
- Test: the scenario; `reset` is an expected failure
