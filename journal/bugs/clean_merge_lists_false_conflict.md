# A clean merge is followed by a listed conflict
- Status: fixed
- Scripts: `clean_merge_lists_false_conflict`
- Finder: a model that tested the merge engine
- Symptom: After a second merge without conflicts, every replica listed an overlap.
- Cause: A side whose splices cancelled out counted as unchanged, so the merge wrote no record, and its edits counted as unchecked.
- Fix: Every file in which both sides have splices is checked.
- Test: `crates/cdg-core/tests/behavior/merges.rs::an_insertion_beside_a_merged_equal_replacement_is_no_conflict`
