# Conflict markers hide a side's later edit, and resolving them reverts it
- Status: fixed
- Scripts: none
- Finder: a model that tested the engine
- Symptom: A fork was merged with a conflict, corrected one of its conflicting lines, and was merged again. The markers and `details` showed its old line, so keeping either side deleted the correction.
- Cause: Each side's text was read at its last conflicting delta. An edit that descends from one side only neither clears the conflict nor becomes a side. Neither does an edit after the merge, while a mixed line remains.
- Fix: The sides include the later edits of the region, apart from a merge's own deletions of duplicates. An edit after the merge replaces whole lines: applied by character, it first gave `timeout = 6415` in the side that still had `15`. In a mixed line it is applied by character, or both sides would show the mixed value. Describing a conflict visits its fragments once more, and twice if it has such an edit.
- Test: `crates/cdg-core/tests/behavior/merges.rs::the_sides_of_a_conflict_have_the_later_edits_of_its_lines`. The model test now requires each merged character in some side, and compares the text and the line number of every side, the base and the merged text with `model_excerpts.rs`.
