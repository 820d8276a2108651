# An edit of an adjacent line names or clears a conflict
- Status: fixed
- Scripts: `conflict_side_names_other_prompt`, `neighbor_edit_clears_conflict`
- Finder: a model that tested the viewer
- Symptom: A side of `RATE = 89` named the prompt of the line below, and editing that line cleared the conflict.
- Cause: All lines of a region counted alike.
- Fix: Lines that combine different edits of several sides name the sides, and each needs an edit before the conflict ends. A conflict that 0.3 cleared this way is listed again.
- Test: `crates/cdg-core/tests/behavior/merges.rs::a_mixed_line_names_its_own_edits_and_stays_a_conflict_until_it_is_edited`
