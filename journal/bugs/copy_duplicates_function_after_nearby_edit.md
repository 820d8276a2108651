# A copied checkout doubles or reorders a pending function that one side edits
- Status: fixed
- Scripts: `copy_duplicates_function_after_nearby_edit`, `copy_moves_line_of_pending_function`
- Finder: a model that checked the fixes of copies
- Symptom: A checkout was copied with an unrecorded function. After an edit of the previous, similar function, or a new line inside the pending one, the function existed twice, or that line was below it.
- Cause: The two diffs place repeated lines differently, and `record/duplicates/insertions.rs` joins two positions only across unedited lines. Where it does pair the copies, the first one stays, so a line inside the second follows it.
- Fix: A copy holds the unscanned changes that predate it, and ends that hold when the branch has their lines ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/copy_duplicates_function_after_nearby_edit.py`
