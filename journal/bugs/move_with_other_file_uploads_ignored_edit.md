# A clone without git uploads its edit of an ignored file that moved with another
- Status: fixed
- Scripts: `move_with_other_file_uploads_ignored_edit`
- Finder: a model that checked the fixes
- Symptom: If a tracked template is moved to an ignored path such as `.env` together with another file of its directory, a clone without git uploads its own edits of it.
- Cause: A regression of the fix for `directory_move_deletes_tracked_ignored_file`: `follow_forced_files` takes one other moved file for a move of the directory.
- Fix: A clone without git exempts an imported file only at its imported path. After its own move, the exemption lasts for one scan, unless `cdg add` has named the file. Cost: it skips, with a warning, its edits of an ignored file that `git mv` has moved (`plain_clone_drops_edit_of_tracked_file`).
- Test: the scenario `move_with_other_file_uploads_ignored_edit`
