# A copy whose files are older than its state reverts edits
- Status: fixed
- Scripts: `rsync_copy_reverts_peer_edits`
- Finder: a model that tested disk faults
- Symptom: rsync copied the files, the checkout synced, and rsync then copied the state. The copy reverted an edit and deleted a new file for everyone.
- Cause: Only versions after the copy's base were compared with its files.
- Fix: Until a copy's first complete scan is recorded, a missing file or an exact earlier version is not an edit, unless the file was written after the state was copied (`find_copied_base`). Cost: a file that is deliberately removed in a copy before its first command returns, with a warning.
- Test: `guessed_bases::a_copy_whose_files_are_older_than_its_state_undoes_nothing`
