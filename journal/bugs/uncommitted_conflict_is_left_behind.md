# A conversation leaves the thread of a new conflict whose file equals `HEAD`
- Status: open
- Kind: other
- Summary: If a merge lists a conflict and leaves the file equal to `HEAD`, the next conversation starts another thread, although no commit has followed the merge.
- Known issue: If you commit an edit and then merge a worktree that has removed that file, the next conversation leaves the thread, and the conflict is only a warning there
- Advice: Resolve the conflict before the next conversation
- Scripts: `uncommitted_conflict_is_left_behind`
- Finder: a model that tested the fixes of deferred changes, ignored files and revert
- Symptom: The conversation "Resolve the conflict" has no conflicted path. docs/reference/cli.md documents the comparison with `HEAD`, but CHANGELOG.md says that a conversation stays with an uncommitted conflict. f474dcea passes; 0.4.0 fails.
- Cause: 98c2dde2 takes equality with `HEAD` as proof of a commit after the merge. The winning side of an `edit_remove` conflict can be the committed one.
- Fix: None yet. Also require that `HEAD` has moved since the merge.
- Test: the scenario, an expected failure
