# A merge clears its own `edit_remove` conflict
- Status: fixed
- Scripts: `merge_clears_edit_remove_conflict`
- Finder: a model that tested the merge engine
- Symptom: A removed file returned without a listed conflict, if both sides had also made one equal change. Likewise, two concurrent merges cleared the overlaps of each other.
- Cause: The deletion of a duplicate counted as a person's correction.
- Fix: No splice that any merge writes clears a conflict.
- Test: `crates/cdg-core/tests/behavior/merges.rs::deleting_a_duplicate_clears_no_edit_remove_conflict`, `concurrent_merges_do_not_clear_the_conflicts_of_each_other`
