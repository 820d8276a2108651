# A worktree inherits edits that the parent has discarded
- Status: fixed
- Scripts: `worktree_inherits_discarded_edits`
- Finder: a model that checked the fixes of merges
- Symptom: The owner committed, made or merged edits, discarded them and created a worktree. A fork with those edits lost them by merging the worktree, and the worktree did not get them by merging the fork.
- Cause: A regression of [the worktree's start version](../worktree-start-version.md). The start was the latest version with the commit's files, which contains the edits and their undo.
- Fix: The branch [starts at the recorded version](../worktree-start-version.md) of the commit, which precedes later edits and their undo. A discard before the commit is in that version. It may have postponed or rejected the fork, by the same commands, so both get the result of `main`: a repeated merge changes nothing, the fork keeps its text, and `cdg restore --source` brings back one copy.
- Test: the scenario, which runs both histories
- Scenario: keep
