# `Edit` calls that correct one side of a conflict block and then remove its markers are held
- Status: open
- Kind: wrong answers
- Summary: `Edit` calls that correct one side of a conflict block and then remove its markers are held
- Known issue: If an agent edits a line inside a block of `cdg merge --markers`, and removes the markers by later calls, its resolution is held, and the branch keeps the mixed line
- Advice: Accept the hold with `cdg resolve PATH`
- Scripts: `edit_inside_conflict_block_is_held`
- Finder: a model that tested the fixes of merges and comments
- Symptom: The disk has `compute(333)`, the branch has `compute(222111)`, and the directory lists no conflict. Only successful `Edit` calls changed the file, so this breaks K6.
- Cause: Read, not traced. `remove_edit_markers` (63e9072f) restates only the calls that remove a marker. The call inside the block changes no recorded text when it runs, and no later call states its new line.
- Fix: None yet. Keep the calls inside a block until the block is recorded, and apply them all to the marked text.
- Test: the scenario, an expected failure
