# Merging an unchanged parent does not restore a recorded overlay
- Status: fixed
- Scripts: `unchanged_parent_omits_recorded_overlay`
- Finder: a model that tested working directories
- Symptom: The command reports that the worktree is up to date, although the file lacks the parent's lines. Release 0.3.1 omitted them too.
- Cause: A recorded overlay is no work of its branch, so a merge of the parent must undo it. But a merge writes nothing if the target contains the source.
- Fix: The first such merge appends a system message to the parent's branch, and then merges that. It thus has a marker, so a later merge does not bring back lines that the worktree has since deleted.
- Test: the scenario, and `crates/cdg/tests/worktree/overlays.rs::a_merge_of_an_unchanged_parent_ends_a_recorded_overlay_once`
