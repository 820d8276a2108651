# A conflict stays after a save restores the deleted line
- Status: fixed
- Scripts: `restored_line_leaves_conflict`
- Finder: a model that fixed stale saves
- Symptom: One side deletes a line, and the other edits the next. After the second side's text is saved, the conflict is still listed. In a random test, 58 of 1,750 conflicts stayed after one side was saved.
- Cause: The restored line is outside the conflict's region.
- Fix: A conflict also ends when later edits of the adjacent lines give them and its region the text of one side. Counting any edit beside a region had cleared real conflicts. The rule is derived, so it needs no write and holds over RPC too.
- Test: the scenario; `crates/cdg-core/tests/behavior/merges.rs::restoring_the_line_that_a_side_deleted_clears_the_conflict`
