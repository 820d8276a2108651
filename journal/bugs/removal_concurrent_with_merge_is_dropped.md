# A merge drops a concurrent removal of a duplicate file
- Status: open
- Kind: wrong answers
- Known issue: If a fork merges its parent branch and both have added an equal file, a teammate's concurrent removal of it can be dropped without a conflict
- Advice: Sync before removing
- Scripts: `removal_concurrent_with_merge_is_dropped`
- Finder: a model that tested the engine
- Symptom: `main` and a fork added an equal file. One user merged the fork while another removed the file. It returned without a conflict in half of the runs.
- Cause: The merge kept the lower file ID, and the removal named the other.
- Fix: The target's file stays. If it has the higher ID, the merge repeats its mode, so a concurrent merge that keeps the other file cannot remove both. A later check lets a concurrent removal or mode override that write. Cost: over RPC the removal is an `edit_remove` conflict and a concurrent mode may lose; concurrent RPC merges on one branch that keep different files list that conflict too. Open (`upstream`): a fork that merges its parent still keeps the lower ID. Keeping the parent's file was tried, and dropped a removal on the fork in 12 of 12 threads. Keeping the fork's would replace the parent's file at every merge back. Not built: a conflict for two concurrent removals of which one is a merge's.
- Test: the scenario; `crates/cdg-core/tests/behavior/merges.rs::concurrent_merges_that_keep_different_equal_files_leave_one`, `the_removal_of_a_file_that_a_merge_has_kept_is_no_conflict`, `the_mode_that_a_merge_has_repeated_does_not_undo_a_concurrent_one`
- Scenario: keep
