# A rename to a formerly untracked name deletes the file elsewhere
- Status: fixed
- Scripts: `rename_to_former_untracked_name_deletes_file`
- Finder: a model that tested checkouts
- Symptom: Only the removal of the old path was recorded.
- Cause: The new path was excluded as older than the thread.
- Fix: It is admitted if its file is new there and equals one that the same scan found removed. Dropping the exclusion of an absent file would upload it after a stash.
- Test: `private_files::a_recorded_file_may_move_to_the_path_of_an_older_untracked_file`
