# A stashed untracked file is uploaded in the next thread
- Status: fixed
- Scripts: `stashed_untracked_file_uploaded_in_next_thread`
- Finder: a model that tested clients and connectors
- Symptom: `git stash -u` in one thread and `git stash pop` in the next uploaded a private file.
- Cause: Only the files on disk were noted as older than the thread.
- Fix: While a stash exists, the next thread also inherits the absent ones.
- Test: `private_files::an_older_untracked_file_that_is_stashed_stays_private_in_the_next_thread`
