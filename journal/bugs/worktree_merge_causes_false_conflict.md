# A merge with a worktree conflicts with the only edit of a file
- Status: open
- Kind: wrong answers
- Known issue: If a commit of the thread omits an earlier edit, and a worktree of it merges `main` while a clone of the worktree's branch deletes one of its lines, the line returns with a conflict
- Advice: Sync before editing
- Scripts: `worktree_merge_causes_false_conflict`
- Finder: a model that checked the fixes of merges
- Symptom: The owner committed a binary file and merged a worktree. A fork's or guest's replacement of it was then a conflict. With `line`, a clone of the worktree's branch deletes a committed line while the worktree merges `main`; the line returns with a conflict.
- Cause: The merge by path repeated the blob of the file that it kept. With `line`, the merge deletes git's copy, which the clone has edited.
- Fix: The blob is repeated only to end a conflict. `line` is fixed where the branch [starts at the committed version](../worktree-start-version.md), so that there is no copy. `line uncommitted` is open. Concurrent merges must agree on one copy, so either copy's editors are affected. That of `main` stays, because guests are more common there. Not built: moving a concurrent edit to the kept copy at a sync.
- Test: the scenario
- Scenario: keep
