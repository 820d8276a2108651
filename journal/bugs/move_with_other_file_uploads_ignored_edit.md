# A clone without git uploads its edit of an ignored file that moved with another
- Status: open
- Scripts: `move_with_other_file_uploads_ignored_edit`
- Finder: a model that checked the fixes
- Symptom: If a tracked template is moved to an ignored path such as `.env` together with another file of its directory, a clone without git uploads its own edits of it.
- Cause: A regression of the fix for `directory_move_deletes_tracked_ignored_file`: `follow_forced_files` takes one other moved file for a move of the directory.
- Fix: none attempted.
- Test: the scenario of the same name, an expected failure
