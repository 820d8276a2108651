# An earlier resolution or merge hides a conflict of a file
- Status: fixed
- Finder: the merge fuzzer
- Symptom: After `edit_remove` was resolved once, or after two branches had removed a file, a merge could revive or remove it with no conflict.
- Cause: A resolved record was selected before the open conflict of the same kind. A resolution also counted for collisions with files that were removed at its time, and was no change, so a later removal hid the file that it had kept. Any write of a merge ended the conflict.
- Fix: Each candidate is tested for a resolution separately, a resolution of `edit_remove` changes the file, and a merge records again each conflict that its writes would end.
- Test: `crates/cdg-core/tests/behavior/merge_writes.rs::a_file_that_a_user_has_kept_outlasts_a_removal_that_saw_only_its_conflict`, `a_renamed_file_that_two_branches_removed_is_a_conflict`; the merge fuzzer
