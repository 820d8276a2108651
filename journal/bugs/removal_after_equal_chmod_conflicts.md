# A removal conflicts with an equal `chmod` that is already merged
- Status: fixed
- Scripts: `removal_after_equal_chmod_conflicts`
- Finder: a model that checked the fixes of merges
- Symptom: The owner and a fork both ran `chmod +x`, and the owner merged the fork. The fork's later removal of that file was an `edit_remove` conflict.
- Cause: From reading: the owner's mode is concurrent with the removal, and nothing selects the file for a merge by path, which would compare it with the base.
- Fix: A file is merged by path if a write that only one side has repeats the common ancestors' path, mode or blob. Before, that needed git to have written the value.
- Test: the scenario; `crates/cdg-core/tests/behavior/merge_writes.rs::a_removal_is_no_conflict_with_an_equal_mode_that_is_merged`
- Scenario: keep
