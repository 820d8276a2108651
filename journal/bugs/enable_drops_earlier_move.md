# A move around `cdg disable` reaches teammates as a removal
- Status: fixed
- Scripts: `enable_drops_earlier_move`
- Finder: a model that checked fixes
- Symptom: An unscanned move before `cdg disable` can reach teammates as only a removal, if the file or its new directory changes before `cdg enable`; the new file stays on disk.
- Cause: A regression of the fix for `enable_uploads_files_of_disabled_period`. `exclude_new_files` in `capture/file_rules.rs` takes a new directory's change time for the time of its move, and does not match a move whose source path was reused.
- Fix: `cdg disable` notes the paths and inodes of the unscanned new files. For those, `cdg enable` disregards the times of directories, and also matches sources whose paths were reused.
- Test: the scenario `enable_drops_earlier_move`
