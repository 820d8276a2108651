# A power loss during a clone or fork deletes files elsewhere
- Status: fixed
- Scripts: `interrupted_clone_deletes_peer_files`, `fork_joins_main_after_power_loss`
- Finder: a model that tested disk faults
- Symptom: After the restart the empty directory removed every unedited file from `main`, and a fork shared its edits without a merge.
- Cause: The directory was activated before its recorder state was flushed. Without that state, cdg assumed `main` and the import.
- Fix: Activation flushes the store first. If the state is missing nevertheless, absent files are not removals, and a branch that the store lacks is started again instead of joining `main`.
- Test: `guessed_bases::a_clone_without_files_or_recorder_state_removes_nothing`, `guessed_bases::a_fork_whose_branch_the_store_has_lost_does_not_join_main`
