# A conflict's side shows lines that its branch had deleted
- Status: fixed
- Scripts: `conflict_side_shows_deleted_text`
- Finder: a model that tested the merge engine
- Symptom: A fork added two lines and deleted one. Its side of a conflict had both.
- Cause: A side was read at its last edit, and deleting its own text did not count as one.
- Fix: A side's version also covers its deletions of its own text, and its insertions that were deleted later.
- Test: `crates/cdg-core/tests/behavior/merges.rs::a_side_lacks_the_lines_that_its_branch_deleted`
