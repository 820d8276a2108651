# A merge with a worktree conflicts with the only edit of a file
- Status: fixed
- Scripts: `worktree_merge_causes_false_conflict`
- Finder: a model that checked the fixes of merges
- Symptom: The owner committed a binary file and merged a worktree. A fork's or guest's replacement of it was then a conflict. With `line`, a clone of the worktree's branch deletes a committed line while the worktree merges `main`; the line returns with a conflict.
- Cause: The merge by path repeated the blob of the file that it kept. With `line`, the merge deletes git's copy, which the clone has edited.
- Fix: The blob is repeated only to end a conflict. The branch [starts at the recorded version](../worktree-start-version.md), also if the commit omits an edit, so git has no copy of the line.
- Test: the scenario, and `worktree/overlays`
- Scenario: keep
