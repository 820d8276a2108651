# A save and a move upload an older untracked file
- Status: fixed
- Scripts: `saved_untracked_file_uploaded_after_move`
- Finder: a model that tested clients and connectors
- Symptom: After `sed -i` or a stash, a directory rename uploaded the file.
- Cause: Moves were followed only by the inode that the file had when the thread began.
- Fix: They are followed by its latest inode or its name, as for ignored files.
- Test: `private_files::an_older_untracked_file_stays_private_after_a_save_and_a_move`
