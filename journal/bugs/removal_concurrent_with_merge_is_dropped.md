# A merge drops a concurrent removal of a duplicate file
- Status: fixed
- Scripts: `removal_concurrent_with_merge_is_dropped`
- Finder: a model that tested the engine
- Symptom: `main` and a fork added an equal file. One user merged the fork while another removed the file. It returned without a conflict in half of the runs.
- Cause: The merge kept the lower file ID, and the removal named the other.
- Fix: The target's file stays, and the merge records which file it has replaced. A removal of the replaced file that is concurrent with the merge's is an `edit_remove` conflict of the file that stayed. Keeping the parent's file in a fork was tried first, and dropped a removal on the fork in 12 of 12 threads.
- Test: the scenario; `crates/cdg-core/tests/behavior/merge_writes.rs::unchecked_writes_of_a_user_override_those_of_a_merge_or_conflict`; `merges.rs::concurrent_merges_that_keep_different_equal_files_leave_one`, `the_removal_of_a_file_that_a_merge_has_kept_is_no_conflict`
- Scenario: keep
