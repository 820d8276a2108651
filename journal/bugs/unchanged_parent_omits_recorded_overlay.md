# Merging an unchanged parent does not restore a recorded overlay
- Status: open
- Kind: wrong answers
- Known issue: After an overlay has been recorded, `cdg merge` of the parent's branch in the worktree omits the edits that the worktree's commit lacks, if the parent has recorded nothing since the worktree's start. The parent keeps them
- Advice: Merge again after the parent's next message or edit
- Scripts: `unchanged_parent_omits_recorded_overlay`
- Finder: a model that tested working directories
- Symptom: The command reports that the worktree is up to date, although the file lacks the parent's lines. Release 0.3.1 omitted them too.
- Cause: A recorded overlay is no work of its branch, so a merge of the parent must undo it. But a merge writes nothing if the target contains the source.
- Fix: None yet. The merge needs a marker also in that case, so that a later one does not revive lines that the worktree has since deleted.
- Test: the scenario, an expected failure
