# A stale save after a revert overwrites a teammate's restored file
- Status: fixed
- Finder: a model that tested `cdg revert` as a user
- Symptom: A prompt removed a teammate's file, and `cdg revert` restored it. A save of an older buffer then replaced it in every directory, without a hold.
- Cause: Since [an earlier fix](rewrite_after_revert_is_held.md), every write of a revert counted as its directory's own edit.
- Fix: A revert is the directory's own edit only if that directory has made every write to its files in this thread. Otherwise it is protected as `cdg restore` is.
- Test: `reverts::a_stale_save_after_a_revert_keeps_the_restored_work_of_a_teammate`
