# A file that is written again after a revert removed it is held
- Status: fixed
- Symptom: If `cdg revert` removed a binary file, and the same directory writes it again with equal content, the write is held as content "that another directory deleted"
- Finder: a model that tested `cdg revert` as a user
- Cause: The writes of a revert were protected against a stale save, as those of a merge are. Text that a shell command wrote again was held too.
- Fix: A revert of files that only its directory has written is an edit of that directory, like an agent's. [Any other](stale_save_after_revert_deletes_teammate_file.md) stays protected.
- Test: `reverts::a_file_that_a_revert_removed_can_be_written_again` and `reverts::random_reverts_undo_only_the_last_write_of_*`
